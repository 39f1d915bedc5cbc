"""What leaderless reads need is prepared although no client is reading."""

from harness.programs import wait_until


def get_counter(cluster, node, name):
    return cluster.connect_to_node(node).info()[name]


def test_followers_of_a_crashed_leader_start_sessions_before_any_read(cluster):
    cluster.create(cores=1)
    # Without etcd, no map reports the crash.
    cluster.kill_processes(3)
    cluster.kill_processes(0)
    wait_until(lambda: all(get_counter(cluster, node, "leaderless_sessions") for node in (1, 2)))
