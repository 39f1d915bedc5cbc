"""Keys expire for every reader, stay expired, and are reclaimed without being read."""

import time

import pytest
import redis

from harness.programs import MAX_KEY_BYTES, MAX_VALUE_BYTES, wait_until

NOT_FOUND_STATUS = 2
CONDITION_FAILED_STATUS = 3


def sum_field(cluster, field):
    return sum(cluster.connect_to_node(node).info()[field] for node in range(3))


def put_keys(client, keys, **options):
    pipeline = client.pipeline()
    for key in keys:
        pipeline.set(key, "value", **options)
    assert all(pipeline.execute())


@pytest.mark.smoke
@pytest.mark.parametrize("command, expected_reply", [
    (["GET"], None), (["MGET"], [None]), (["EXISTS"], 0), (["TTL"], -2), (["DEL"], 0),
    (["GETDEL"], None), (["PERSIST"], False), (["EXPIRE", 100], False),
    (["SET", "new", "XX"], None), (["SET", "new", "IFEQ", "old"], None),
], ids=str)
def test_expired_key_is_absent_for_each_command(shared_cluster, command, expected_reply):
    key = shared_cluster.list_keys_of_leader(0, 1)[0]
    client = shared_cluster.connect_to_node(0)
    assert client.set(key, "old", px=1)
    time.sleep(0.003)
    assert client.execute_command(command[0], key, *command[1:]) == expected_reply
    assert client.get(key) is None


def test_put_does_not_inherit_the_time_of_an_expired_key(shared_cluster):
    client = shared_cluster.connect_to_cluster()
    assert client.set("inherited", "old", px=1)
    time.sleep(0.003)
    assert client.set("inherited", "new", keepttl=True)
    assert (client.get("inherited"), client.ttl("inherited")) == (b"new", -1)


def test_scan_omits_expired_keys(shared_cluster):
    client = shared_cluster.connect_to_cluster()
    lasting_keys = {b"{scan}lasting-%d" % index for index in range(300)}
    put_keys(client, lasting_keys, ex=1000)
    put_keys(client, [b"{scan}%d" % index for index in range(1000)], px=1)
    time.sleep(0.003)
    assert {key for node in range(3)
            for key in shared_cluster.connect_to_node(node).scan_iter("{scan}*")} == lasting_keys


def test_largest_key_and_value_take_an_expiry_time(shared_cluster):
    client = shared_cluster.connect_to_cluster()
    key, value = b"k" * MAX_KEY_BYTES, b"v" * MAX_VALUE_BYTES
    assert client.set(key, value)
    assert client.expire(key, 1000)
    assert client.execute_command("SET", key, value[::-1], "IFEQ", value, "KEEPTTL")
    assert client.ttl(key) > 0
    assert client.getdel(key) == value


def test_pipelined_large_replies_stay_within_the_memory_limit(shared_cluster):
    key = shared_cluster.list_keys_of_leader(0, 1, "large")[0]
    pipeline = shared_cluster.connect_to_node(0).pipeline(transaction=False)
    pipeline.set(key, b"v" * MAX_VALUE_BYTES)
    for _ in range(200):
        pipeline.getex(key, persist=True)
    assert {len(value) for value in pipeline.execute()[1:]} == {MAX_VALUE_BYTES}
    assert shared_cluster.get_peak_resident_bytes(0) < 128 * MAX_VALUE_BYTES


def test_time_beyond_the_limit_is_refused(shared_cluster):
    with pytest.raises(redis.ResponseError, match="exceeds the limit of 72057594037927935"):
        shared_cluster.connect_to_cluster().set("distant", "value", pxat=2**56)


def test_put_and_del_commands_take_conditions_and_a_time_to_live(shared_cluster):
    run_cli = shared_cluster.run_cli
    client = shared_cluster.connect_to_cluster()
    run_cli("put", "cli", "a", "--if-present", expected_status=CONDITION_FAILED_STATUS)
    run_cli("put", "cli", "b", "--if-absent", "--ttl", "1h")
    run_cli("put", "cli", "c", "--if-absent", expected_status=CONDITION_FAILED_STATUS)
    run_cli("put", "cli", "d", "--if-equal", "b", "--keep-ttl")
    assert client.get("cli") == b"d" and 3000 < client.ttl("cli") <= 3600
    run_cli("del", "cli", "--if-equal", "b", expected_status=CONDITION_FAILED_STATUS)
    run_cli("del", "cli", "--if-equal", "d")
    run_cli("put", "cli", "e", "--if-absent", "--ttl", "1ms")
    run_cli("get", "cli", expected_status=NOT_FOUND_STATUS)
    assert "0s" in run_cli("put", "cli", "f", "--ttl", "0s", expected_status=1).stderr


def test_unread_keys_are_reclaimed_on_every_replica_also_after_a_restart(cluster):
    cluster.create()
    client = cluster.connect_to_cluster()
    put_keys(client, [f"lasting-{index}" for index in range(100)])
    put_keys(client, [f"distant-{index}" for index in range(100)], ex=10_000)
    # Inline keys and digests, spread over the slots and in one slot.
    keys = [f"{prefix}{index}" for prefix in ("k", "a-key-with-a-digest-", "{tag}")
            for index in range(2000)]
    put_keys(client, keys[::2], px=100)
    put_keys(client, keys[1::2], px=4000)
    cluster.kill_processes(0, 1, 2)
    cluster.run_local("start")
    wait_until(lambda: sum_field(cluster, "key_count") == 3 * 200)
    assert sum_field(cluster, "expiring_key_count") == 3 * 100
    cluster.wait_until_settled()
    assert sum(cluster.connect_to_node(node).info()["led_expiring_keys"]
               for node in range(3)) == 100


def test_expiry_times_survive_migration_and_failover(cluster):
    cluster.create()
    client = cluster.connect_to_cluster()
    times = {f"{{b}}{index:0{index % 20}}": 4_000_000_000_000 + index for index in range(500)}
    for key, time_ms in times.items():
        assert client.set(key, "value", pxat=time_ms)
    cluster.run_local("add-node")
    cluster.run_cli("cluster", "move-slots", "--slots", client.keyslot("b"), "--to", 3)
    node = cluster.connect_to_node(3)
    assert {key: node.execute_command("PEXPIRETIME", key) for key in times} == times
    assert cluster.list_leaders(3)[client.keyslot("b")] == 3
    assert node.info()["forwarded_commands"] == 0
    cluster.kill_processes(3)
    cluster.run_cli("get", "{b}absent", expected_status=NOT_FOUND_STATUS)
    client = cluster.connect_to_cluster()
    assert {key: client.execute_command("PEXPIRETIME", key) for key in times} == times
