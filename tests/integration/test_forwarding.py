"""Every node answers every RESP command, and clients see one shard."""

import concurrent.futures
import signal

import pytest
import redis

from harness.programs import MAX_VALUE_BYTES, MIB, finish_process, wait_until


@pytest.mark.smoke
def test_every_node_names_the_same_single_shard(shared_cluster):
    def convert_to_dict(fields):
        return dict(zip(fields[::2], fields[1::2]))

    shards = set()
    for node in range(3):
        execute = shared_cluster.connect_to_node(node, decode_responses=True).execute_command
        [(first_slot, last_slot, *members)] = execute("CLUSTER", "SLOTS")
        names = [member[2] for member in members]
        assert (first_slot, last_slot, len(set(names))) == (0, 16383, 3)
        [shard] = map(convert_to_dict, execute("CLUSTER", "SHARDS"))
        assert shard["slots"] == [0, 16383]
        assert [(member["id"], member["role"]) for member in map(convert_to_dict, shard["nodes"])
                ] == list(zip(names, ["master", "replica", "replica"]))
        lines = map(str.split, execute("CLUSTER", "NODES").splitlines())
        assert {fields[0]: (fields[3], fields[8:]) for fields in lines} == {
            names[0]: ("-", ["0-16383"]), names[1]: (names[0], []), names[2]: (names[0], [])}
        shards.add(tuple(names))
    assert len(shards) == 1


@pytest.mark.parametrize("name, node_count", [(None, 1), ("ioredis-cluster(refresher)", 2)])
def test_client_that_reads_from_replicas_is_shown_none(shared_cluster, name, node_count):
    client = shared_cluster.connect_to_node(client_name=name)
    assert client.readonly()
    assert len(client.execute_command("CLUSTER", "SLOTS")[0][2:]) == node_count


@pytest.mark.parametrize("command", [
    "CLIENT SETNAME ioredis-cluster(refresher):application",
    "CLIENT SETNAME glide_management_connection",
    "CLIENT SETINFO LIB-NAME GlidePy",
])
def test_client_that_selects_random_nodes_is_shown_one_replica(shared_cluster, command):
    client = shared_cluster.connect_to_node()
    [shard] = client.execute_command("CLUSTER", "SLOTS")
    assert client.execute_command(*command.split())
    assert client.execute_command("CLUSTER", "SLOTS") == [shard[:-1]]


@pytest.mark.parametrize("version, node_count", [
    ("5.11.1", 2), ("6.1.9", 2), ("error-fetching-version", 2), ("6.2.0", 3), ("10.0.0", 3)])
def test_ioredis_is_shown_two_replicas_from_version_6_2(shared_cluster, version, node_count):
    client = shared_cluster.connect_to_node(client_name="ioredis-cluster(refresher)")
    assert client.execute_command("CLIENT", "SETINFO", "LIB-VER", version)
    assert len(client.execute_command("CLUSTER", "SLOTS")[0][2:]) == node_count


@pytest.mark.smoke
def test_largest_commands_are_forwarded(shared_cluster):
    [tag] = shared_cluster.list_keys_of_leader(1, 1, "large")
    client = shared_cluster.connect_to_node(0)
    keys = [b"{%s}%d" % (tag, index) for index in range(65536)]
    values = [bytes([index]) * MAX_VALUE_BYTES for index in range(5)]
    for key, value in zip(keys, values):
        assert client.set(key, value)
    with pytest.raises(redis.ResponseError, match="MGET exceed the limit"):
        client.mget(keys)
    assert client.execute_command("GETDEL", keys[4]) == values[4]
    assert client.mget(keys) == values[:4] + [None] * (len(keys) - 4)
    assert client.execute_command("SET", keys[0], values[1], "IFEQ", values[0])
    assert client.delete(*keys) == 4


def test_small_nodes_that_forward_large_values_to_each_other_stay_within_memory(cluster):
    cluster.create(server_option="leader-balancing=off")
    cluster.wait_until_settled()

    def exchange_values(index):
        [key] = cluster.list_keys_of_leader((index + 1) % 3, 1, f"client{index}")
        value = bytes([index]) * MAX_VALUE_BYTES
        client = cluster.connect_to_node(index % 3)
        for _ in range(3):
            assert client.set(key, value)
            assert client.getset(key, value) == client.get(key) == value

    with concurrent.futures.ThreadPoolExecutor(24) as executor:
        list(executor.map(exchange_values, range(24)))
    assert max(map(cluster.get_peak_resident_bytes, range(3))) <= 128 * MIB


def test_dbsize_counts_each_key_once_while_slots_move(cluster):
    cluster.create()
    cluster.wait_until_settled()
    clients = [cluster.connect_to_node(node) for node in range(3)]
    pipeline = clients[0].pipeline(transaction=False)
    for index in range(5000):
        pipeline.set(f"key{index}", "", ex=3600 if index < 100 else None)
    pipeline.execute()
    for target in (1, 2):
        move = cluster.programs.start_process("slotkv", "cluster", "move-slots", "--slots",
                                              "0-1999", "--to", target, "--seed", cluster.seed)
        while move.poll() is None:
            assert [client.dbsize() for client in clients] == [5000] * 3
        finish_process(move)
    assert clients[1].info("keyspace")["db0"] == {"keys": 5000, "expires": 100, "avg_ttl": 0}
    assert "db0" not in clients[1].info()


def test_command_for_a_paused_leader_reaches_its_successor(cluster):
    cluster.create()
    cluster.wait_until_settled()
    [key] = cluster.list_keys_of_leader(1, 1)
    client = cluster.connect_to_node(0)
    assert client.set(key, "old")
    [leader] = cluster.get_processes(1)
    leader.send_signal(signal.SIGSTOP)
    try:
        pipeline = client.pipeline(transaction=False).set(key, "new").get(key).delete(key)
        assert pipeline.execute() == [True, b"new", 1]
    finally:
        leader.send_signal(signal.SIGCONT)
    cluster.wait_until_settled()
    assert client.get(key) is None


def test_primary_changes_only_when_it_fails(cluster):
    cluster.create()
    cluster.wait_until_settled()
    first_primary = cluster.find_primary()
    other_node = (first_primary + 1) % 3
    cluster.kill_processes(first_primary)
    second_primary = cluster.find_primary(other_node)
    assert second_primary != first_primary
    client = cluster.connect_to_node(second_primary)
    assert client.set("key", "value")
    wait_until(lambda: first_primary not in cluster.list_leaders(other_node))
    cluster.run_local("start-node", "--node", first_primary)
    cluster.wait_until_settled()
    assert [cluster.find_primary(node) for node in range(3)] == [second_primary] * 3
    client.connection_pool.disconnect()
    wait_until(lambda: cluster.find_primary() == first_primary)


def test_redis_py_is_shown_its_replica_while_that_is_down(cluster):
    def list_ports():
        client = cluster.connect_to_node(primary)
        client.execute_command("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
        return [node[1] for node in client.execute_command("CLUSTER", "SLOTS")[0][2:]]

    cluster.create()
    cluster.wait_until_settled()
    primary = cluster.find_primary()
    ports = list_ports()
    replica = ports[1] - cluster.base_port
    cluster.kill_processes(replica)
    wait_until(lambda: replica not in cluster.list_leaders(primary))
    assert list_ports() == ports
