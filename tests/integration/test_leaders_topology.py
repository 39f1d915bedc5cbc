"""With resp_topology = "leaders", the cluster behaves as Redis Cluster does."""

import pytest
import redis
import redis.crc

from harness.bench import Bench
from test_stock_clients import check_redis_benchmark, check_redis_cli

SHARED_CLUSTER_SETTINGS = {"server_option": "resp-topology=leaders"}


def test_redis_cli_follows_redirects(shared_cluster):
    check_redis_cli(shared_cluster, "-c")


@pytest.mark.parametrize("pipeline_depth", [1, 16])
def test_redis_benchmark_runs_in_cluster_mode(shared_cluster, pipeline_depth):
    check_redis_benchmark(shared_cluster, "--cluster", "-r", 1000, "-P", pipeline_depth)


def test_topology_commands_show_the_same_primaries_without_replicas(shared_cluster):
    def convert_to_dict(fields):
        return dict(zip(fields[::2], fields[1::2]))

    execute_command = shared_cluster.connect_to_node(decode_responses=True).execute_command
    slot_ranges = [(first, last, node[2])
                   for first, last, node in execute_command("CLUSTER", "SLOTS")]
    shard_ranges = []
    for shard in map(convert_to_dict, execute_command("CLUSTER", "SHARDS")):
        (node,) = map(convert_to_dict, shard["nodes"])
        assert node["role"] == "master"
        shard_ranges += [(*bounds, node["id"])
                         for bounds in convert_to_dict(shard["slots"]).items()]
    node_ranges = []
    for fields in map(str.split, execute_command("CLUSTER", "NODES").splitlines()):
        assert fields[2].endswith("master")
        for bounds in (text.split("-") for text in fields[8:]):
            node_ranges.append((int(bounds[0]), int(bounds[-1]), fields[0]))
    assert slot_ranges == sorted(shard_ranges) == sorted(node_ranges)


def test_other_nodes_redirect_to_the_leader(shared_cluster):
    key = shared_cluster.list_keys_of_leader(1, 1)[0]
    expected_error = f"MOVED {redis.crc.key_slot(key)} {shared_cluster.get_address(1)}"
    with pytest.raises(redis.ResponseError, match=expected_error):
        shared_cluster.connect_to_node(0).get(key)


def test_scan_and_dbsize_cover_one_node(shared_cluster):
    for node in range(3):
        client = shared_cluster.connect_to_node(node)
        keys = shared_cluster.list_keys_of_leader(node, 20, "own")
        for key in keys:
            client.set(key, "")
        assert sorted(client.scan_iter("own*", count=1000)) == sorted(keys)
        assert client.dbsize() == client.info()["db0"]["keys"] == client.info()["led_keys"]


def test_contended_workload_gets_right_answers(shared_cluster):
    bench = Bench(shared_cluster, "contended", protocol="resp", key_count=2000)
    bench.run_command("load")
    assert bench.run_command("run", duration_seconds=2)["updates"]["count"] > 0
    bench.run_command("verify")


def test_leader_answers_every_pipeline_once_its_slot_has_returned(cluster):
    cluster.create(**SHARED_CLUSTER_SETTINGS)
    cluster.wait_until_settled()
    [key] = cluster.list_keys_of_leader(1, 1)
    pipeline = cluster.connect_to_node(0).pipeline(transaction=False)
    with pytest.raises(redis.ResponseError, match="MOVED"):
        pipeline.set(key, "redirected").get(key).execute()
    cluster.run_cli("cluster", "move-slots", "--slots", redis.crc.key_slot(key), "--to", 0)
    for value in (b"1", b"2", b"3"):
        assert pipeline.set(key, value).get(key).execute() == [True, value]


def test_cursor_fails_or_continues_once_the_slots_of_its_node_have_changed(cluster):
    cluster.create(**SHARED_CLUSTER_SETTINGS)
    cluster.wait_until_settled()
    keys = cluster.list_keys_of_leader(0, 100)
    clients = [cluster.connect_to_node(node) for node in range(3)]
    for node, client in enumerate(clients):
        for key in cluster.list_keys_of_leader(node, len(keys)):
            client.set(key, "")
    (cursor, scanned_keys), (new_leader_cursor, _) = (
        client.scan(0, count=1) for client in clients[:2])
    cluster.run_cli("cluster", "move-slots", "--slots", max(map(redis.crc.key_slot, keys)),
                    "--to", 1)
    cluster.wait_until_settled()
    with pytest.raises(redis.ResponseError, match="restart the scan"):
        clients[1].scan(new_leader_cursor)
    while cursor != 0:
        cursor, page = clients[0].scan(cursor)
        scanned_keys += page
    assert set(scanned_keys) >= set(keys)
    assert len({key for client in clients for key in client.scan_iter(count=1000)}) == 3 * len(keys)
