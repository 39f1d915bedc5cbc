"""Open bugs of the client port."""

import pytest
import redis
import redis.crc

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import MIB
from harness.wire import encode_command
from test_node_sizes import connect_fleet, store_keys_of_maximal_mget

ETCD_INDEX = 3


@mark_known_bug("redis-py 4.3 puts a connection into another node's pool")
def test_redis_py_recovers_from_a_redirect_to_a_dead_node(cluster):
    cluster.create(server_option="resp-topology=leaders")
    cluster.wait_until_settled()
    [key] = cluster.list_keys_of_leader(0, 1)
    client = cluster.connect_to_cluster(cluster_error_retry_attempts=1)
    assert client.set(key, "value")
    cluster.run_cli("cluster", "move-slots", "--slots", redis.crc.key_slot(key), "--to", 1)
    cluster.wait_until_settled()
    cluster.kill_processes(ETCD_INDEX)  # Node 1 then stays the leader in the map.
    cluster.kill_processes(1)
    with pytest.raises((redis.RedisError, redis.exceptions.RedisClusterException)):
        client.set(key, "value")  # The followers would answer a get.
    cluster.run_local("start")
    cluster.wait_until_settled()
    with expect_known_bug((redis.RedisError, redis.exceptions.RedisClusterException)):
        assert client.get(key) == b"value"


@mark_known_bug("redis-py 4.3 cannot reload its map without the first node of that map")
def test_redis_py_follows_a_failover_of_its_primary(cluster):
    cluster.create()
    cluster.wait_until_settled()
    client = cluster.connect_to_cluster()
    assert client.set("key", "value")
    cluster.kill_processes(cluster.find_primary())
    with expect_known_bug(redis.exceptions.RedisClusterException, match="cannot pickle"):
        assert client.get("key") == b"value"


@mark_known_bug("the command needs 14 MiB, which exceeds the reserve", strict=False)
def test_maximal_mget_stays_within_memory_beside_a_fleet(cluster):
    client, keys = store_keys_of_maximal_mget(cluster)
    with connect_fleet(cluster):
        for _ in range(3):
            assert client.mget(keys) == [b"v" * 64] * len(keys)
    with expect_known_bug():
        assert cluster.get_peak_resident_bytes(0) <= 64 * MIB


@mark_known_bug("no budget covers the guaranteed input of connections", strict=False)
def test_pipelines_of_a_fleet_stay_within_the_memory_of_the_smallest_node(cluster):
    cluster.create(memory=64 * MIB, server_option="leader-balancing=off")
    cluster.wait_until_settled()
    [key] = cluster.list_keys_of_leader(0, 1)
    with connect_fleet(cluster) as sockets:
        for client in sockets:
            client.sendall(encode_command(b"SET", key, bytes(512)) * 40)
        for client in sockets:
            assert client.makefile("rb").read(5 * 40) == b"+OK\r\n" * 40
    with expect_known_bug():
        assert cluster.get_peak_resident_bytes(0) <= 64 * MIB
