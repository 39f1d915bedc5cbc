"""SCAN, through redis-py."""

import pytest
import redis

from harness.bulk import write_values
from harness.programs import MAX_KEY_BYTES, MAX_VALUE_BYTES, wait_until


def scan_keys(cluster, **options):
    return sorted(cluster.connect_to_cluster().scan_iter(**options))


@pytest.mark.parametrize("count", [None, 1, 10**9])
def test_iterator_returns_short_and_long_keys_of_all_nodes(shared_cluster, count):
    keys = [b"all:%d" % index + b"\xff\0" * (index % 20) for index in range(1000)]
    keys.append(b"all:".ljust(MAX_KEY_BYTES, b"x"))
    write_values(shared_cluster, dict.fromkeys(keys, b"value"))
    assert set(scan_keys(shared_cluster, match="all:*", count=count)) == set(keys)


@pytest.mark.parametrize("pattern, expected_suffixes", [
    ("glob:?", ["*", "a", "b"]),
    ("glob:[^a*]", ["b"]),
    ("glob:\\*", ["*"]),
    ("*lob:*long*", ["a key that is long enough for a digest"]),
    ("glob:a key that is long enough*", ["a key that is long enough for a digest"]),
    ("glob:", []),
])
def test_match_selects_keys(shared_cluster, pattern, expected_suffixes):
    suffixes = ["*", "a", "b", "ab", "a key that is long enough for a digest"]
    write_values(shared_cluster, {f"glob:{suffix}": "" for suffix in suffixes})
    assert scan_keys(shared_cluster, match=pattern, count=1000) == [
        f"glob:{suffix}".encode() for suffix in expected_suffixes]


def test_every_key_is_a_string(shared_cluster):
    write_values(shared_cluster, {"typed": ""})
    assert scan_keys(shared_cluster, match="typed", count=1000, _type="STRING") == [b"typed"]
    assert scan_keys(shared_cluster, _type="hash") == []


@pytest.mark.parametrize("arguments, expected_error", [
    (["-1"], "invalid cursor"),
    (["18446744073709551616"], "invalid cursor"),
    (["0", "MATCH"], "syntax error"),
    (["0", "NOVALUES", "1"], "syntax error"),
    (["0", "COUNT", "0"], "syntax error"),
    (["0", "COUNT", "1.5"], "not an integer"),
    (["0", "TYPE", "tree"], "unknown type name 'tree'"),
    (["0", "MATCH", "?" * 256], "limit of 255"),
])
def test_invalid_arguments_are_refused(shared_cluster, arguments, expected_error):
    with pytest.raises(redis.ResponseError, match=expected_error):
        shared_cluster.connect_to_node().execute_command("SCAN", *arguments)


def test_scan_follows_the_pipelined_writes_before_it(shared_cluster):
    key, = shared_cluster.list_keys_of_leader(0, 1, prefix="pipelined")
    pipeline = shared_cluster.connect_to_node(0).pipeline(transaction=False)
    slot = redis.crc.key_slot(key)
    pipeline.set(key, "").scan(slot, match=key).delete(key).scan(slot, match=key)
    _, (_, keys_after_set), _, (_, keys_after_delete) = pipeline.execute()
    assert (keys_after_set, keys_after_delete) == ([key], [])


@pytest.mark.smoke
def test_long_keys_with_the_largest_values_are_returned(shared_cluster):
    keys = [b"{large}: a key with a digest %d" % index for index in range(8)]
    write_values(shared_cluster, dict.fromkeys(keys, bytes(MAX_VALUE_BYTES)))
    assert scan_keys(shared_cluster, match="{large}*", count=1000) == keys


def test_expired_keys_are_omitted(shared_cluster):
    keys = [b"expiring:%d" % index + b"-" * (index % 2 * 20) for index in range(200)]
    write_values(shared_cluster, dict.fromkeys(keys[:100], ""), ex=3600)
    write_values(shared_cluster, dict.fromkeys(keys[100:], ""), px=1)
    write_values(shared_cluster, {"expiring last": ""}, px=2)
    wait_until(lambda: not shared_cluster.connect_to_cluster().exists("expiring last"))
    assert scan_keys(shared_cluster, match="expiring:*", count=1000) == sorted(keys[:100])


@pytest.mark.smoke
def test_stable_keys_of_one_slot_survive_splits_merges_and_cleaning(cluster):
    cluster.create(cores=1, disk=128 * MAX_VALUE_BYTES)
    cluster.wait_until_settled()
    tag = b"{%s}" % cluster.list_keys_of_leader(0, 1)[0]
    node = cluster.connect_to_node(0)
    stable_keys = {tag + b"%d" % index + b"-" * (index % 2 * 20) for index in range(5000)}
    node.mset(dict.fromkeys(stable_keys, b"stable"))
    other_keys = [tag + b"+%d" % index for index in range(10000)]
    cursor, returned_keys, page_count = 0, set(), 0
    while cursor != 0 or page_count == 0:
        cursor, keys = node.scan(cursor, count=500)
        assert cursor < 2**53
        returned_keys.update(keys)
        page_count += 1
        if page_count % 2 == 1:
            node.mset(dict.fromkeys(other_keys, b""))
        else:
            node.delete(*other_keys)
        for _ in range(12):
            node.set(tag + b"garbage", bytes(MAX_VALUE_BYTES))
    assert node.info("storage")["cleaned_segment_count"] > 0
    assert stable_keys <= returned_keys <= stable_keys | {*other_keys, tag + b"garbage"}


def test_scans_of_one_node_after_another_miss_no_moved_slot(cluster):
    cluster.create()
    cluster.wait_until_settled()
    client = cluster.connect_to_cluster()
    nodes = [primary.port - cluster.base_port for primary in client.get_primaries()]
    [key] = cluster.list_keys_of_leader((nodes[0] + 1) % 3, 1)
    assert client.set(key, "value")
    keys = list(cluster.connect_to_node(nodes[0]).scan_iter())
    cluster.run_cli("cluster", "move-slots", "--slots", redis.crc.key_slot(key), "--to", nodes[0])
    cluster.wait_until_settled()
    for node in nodes[1:]:
        keys += cluster.connect_to_node(node).scan_iter()
    assert keys == [key]


def test_cursor_misses_no_key_while_its_slot_moves_also_to_a_new_node(cluster):
    cluster.create(cores=1)
    expected_keys = {b"{tag}%d" % index for index in range(1000)}
    write_values(cluster, dict.fromkeys(expected_keys, b""))
    cursor, keys = cluster.connect_to_node().scan(redis.crc.key_slot(b"tag"), count=200)
    cluster.run_local("add-node")
    for node in (3, 0, 1, 2):
        cluster.run_cli("cluster", "move-slots", "--slots", cursor % 16384, "--to", node)
        cursor, page = cluster.connect_to_node((node + 1) % 4).scan(cursor, count=200)
        keys += page
    while cursor != 0:
        cursor, page = cluster.connect_to_node().scan(cursor, count=200)
        keys += page
    assert set(keys) == expected_keys
