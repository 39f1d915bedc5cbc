"""Nodes with many partitions, with many clients, and with too little disk."""

import concurrent.futures
import contextlib
import resource

from harness.bench import Bench
from harness.programs import KIB, MAX_VALUE_BYTES, MIB, wait_until
from harness.wire import encode_command

FLEET_CLIENT_COUNT = 3400
RELEASED_KEY_CAPACITY = 282_006  # Of release 0.1.0, with 64 MiB and 2 cores.


@contextlib.contextmanager
def connect_fleet(cluster):
    """Holds FLEET_CLIENT_COUNT connections to node 0, each of which has been served."""
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(cluster.open_socket()) for _ in range(FLEET_CLIENT_COUNT)]
        for client in sockets:
            client.sendall(encode_command(b"PING"))
        assert {client.recv(100) for client in sockets} == {b"+PONG\r\n"}
        yield sockets


def test_node_with_64_partitions_restarts_with_other_core_counts(cluster):
    cluster.create(cores=1, memory=896 * MIB, disk=8192 * MIB, server_option="partitions=64")
    bench = Bench(cluster, "ranking_memory", key_count=20_000, delete_share=0.1)
    bench.run_command("load")
    # Only node 0 changes, so each of its cores has links to other cores than before.
    for core_count in (64, 3):
        cluster.kill_processes(0)
        cluster.run_local("start", "--cores", core_count)
        cluster.wait_until_settled()
        bench.run_command("run", duration_seconds=0.5)
        bench.run_command("verify")
    cluster.run_cli("cluster", "verify")


def test_smallest_node_serves_the_clients_of_a_fleet(cluster):
    cluster.create(cores=1, memory=64 * MIB, disk=128 * MIB)
    with connect_fleet(cluster):
        assert cluster.get_peak_resident_bytes(0) <= 64 * MIB


def test_clients_of_a_fleet_take_no_memory_from_the_index(cluster):
    cluster.create(cores=2, memory=64 * MIB, disk=1792 * MIB)
    cluster.wait_until_settled()
    large_keys = cluster.list_keys_of_leader(0, 16)
    client = cluster.connect_to_node()
    for key in large_keys:
        assert client.set(key, b"")
    Bench(cluster, "ranking_memory", key_count=RELEASED_KEY_CAPACITY * 95 // 100,
          value_min_bytes=24, value_max_bytes=24).run_command("load")

    def transfer_large_value(key):
        value = bytes(MAX_VALUE_BYTES)
        return client.set(key, value) and client.get(key) == value

    with connect_fleet(cluster), concurrent.futures.ThreadPoolExecutor(8) as executor:
        assert all(executor.map(transfer_large_value, large_keys * 2))
        assert cluster.get_peak_resident_bytes(0) <= 64 * MIB


def store_keys_of_maximal_mget(cluster):
    """Creates nodes of 64 MiB. Returns a client of the keys' leader, and the keys."""
    cluster.create(memory=64 * MIB)
    cluster.wait_until_settled()
    [tag] = cluster.list_keys_of_leader(0, 1)
    keys = [(b"{%s}%d" % (tag, index)).ljust(56, b"k") for index in range(65_536)]
    client = cluster.connect_to_node()
    for begin in range(0, len(keys), 4096):
        assert client.mset(dict.fromkeys(keys[begin:begin + 4096], b"v" * 64))
    return client, keys


def test_maximal_mget_stays_within_memory(cluster):
    client, keys = store_keys_of_maximal_mget(cluster)
    assert client.mget(keys) == [b"v" * 64] * len(keys)
    assert cluster.get_peak_resident_bytes(0) <= 64 * MIB


def test_replica_that_does_not_fit_goes_to_a_node_with_room(cluster):
    cluster.create(cores=1, disk=512 * MIB)
    cluster.run_local("add-node")
    # Every key is in one slot, which is larger than the disk with which node 2 restarts.
    bench = Bench(cluster, "ranking_memory", key_shape="hash-tag", key_count=2000,
                  value_min_bytes=64 * KIB, value_max_bytes=64 * KIB, batch_size=4,
                  write_batch_size=4)
    bench.run_command("load")
    cluster.kill_processes(2)
    for path in cluster.get_data_directory(2).iterdir():
        path.unlink()
    cluster.run_local("start", "--disk", 128 * MIB)
    wait_until(lambda: cluster.get_cluster_status()["healthy"])
    assert cluster.get_cluster_status()["nodes"][3]["replicas"] > 0
    bench.run_command("verify")


def test_slot_whose_other_nodes_are_full_or_dead_becomes_available(cluster):
    cluster.create(cores=1, disk=512 * MIB)
    bench = Bench(cluster, "ranking_memory", key_shape="hash-tag", key_count=2000,
                  value_min_bytes=64 * KIB, value_max_bytes=64 * KIB, batch_size=4,
                  write_batch_size=4)
    bench.run_command("load")
    cluster.run_local("add-node")
    cluster.kill_processes(2)
    wait_until(lambda: cluster.get_cluster_status()["nodes"][2]["replicas"] == 0)
    # Node 0 now needs a second voter. Node 1 is its only candidate, and loses most of its disk.
    cluster.kill_processes(1)
    for path in cluster.get_data_directory(1).iterdir():
        path.unlink()
    settings_path = cluster.directory / "cluster.json"
    settings_path.write_text(settings_path.read_text().replace(str(512 * MIB), str(128 * MIB)))
    cluster.run_local("start-node", "--node", 1)
    bench.run_command("verify")
    assert cluster.get_cluster_status()["nodes"][3]["replicas"] > 0
