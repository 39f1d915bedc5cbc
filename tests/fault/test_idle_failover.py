"""What leaderless reads need is prepared although no client is reading."""

import slotkv
from harness.programs import wait_until


def get_counter(cluster, node, name):
    return cluster.connect_to_node(node).info()[name]


def test_idle_client_probes_the_clocks_of_its_nodes(cluster):
    cluster.create(cores=1, server_option="read-mode=client_clock")
    with slotkv.Client(cluster.seed, password="", timeout=60) as client:
        client.get_many(f"key{index}" for index in range(100))
        initial_counts = [get_counter(cluster, node, "clock_probes") for node in range(3)]
        wait_until(lambda: all(get_counter(cluster, node, "clock_probes") >= count + 3
                               for node, count in enumerate(initial_counts)))


def test_followers_of_a_crashed_leader_start_sessions_before_any_read(cluster):
    cluster.create(cores=1)
    # Without etcd, no map reports the crash.
    cluster.kill_processes(3)
    cluster.kill_processes(0)
    wait_until(lambda: all(get_counter(cluster, node, "leaderless_sessions") for node in (1, 2)))
