"""A RESP client resends a write whose reply it has not received."""

import contextlib
import time

import pytest
import redis

from harness.programs import MIB, wait_until
from harness.wire import encode_command

REFUSAL = b"-UNKNOWNOUTCOME this write may repeat one whose reply was lost\r\n"
LEADER, RECEIVER, OBSERVER = 0, 1, 2


def send_commands(connection, *commands):
    connection.sendall(b"".join(encode_command(*command) for command in commands))


def run_commands(cluster, node, *commands):
    """Returns the first line of each reply on a new connection."""
    with cluster.open_socket(node) as connection, connection.makefile("rb") as reader:
        send_commands(connection, *commands)
        return [reader.readline() for _ in commands]


def start_cluster(experiment, node_count=3):
    """Returns the cluster, and a key that node LEADER leads."""
    experiment.start_small_cluster(node_count, "spin-interval=0", "leader-balancing=off")
    return experiment.cluster, experiment.cluster.list_keys_of_leader(LEADER, 1)[0]


def delete_key_once_present(cluster, key):
    observer = cluster.connect_to_node(OBSERVER)
    wait_until(lambda: observer.exists(key))
    assert observer.delete(key) == 1


def restart_nodes(experiment, *nodes):
    experiment.cluster.kill_processes(*nodes)
    for node in nodes:
        experiment.start_node(node)
    experiment.wait_until_settled()


def move_slot_to_new_node(experiment, key):
    node = experiment.add_node()
    experiment.run_cluster_command("move-slots", "--slots", redis.crc.key_slot(key), "--to", node)
    experiment.wait_until_settled()


def restart_all_nodes_after_other_writes(experiment, key):
    """The first attempt is then in a segment that recovery does not read."""
    client = experiment.cluster.connect_to_node(OBSERVER)
    for index in range(80):
        client.set(b"{%s}filler" % key, bytes([index]) * (MIB // 4))
    restart_nodes(experiment, *experiment.nodes)


FAULTS = {
    "none": lambda experiment, key: None,
    "receiver": lambda experiment, key: restart_nodes(experiment, RECEIVER),
    "leader": lambda experiment, key: restart_nodes(experiment, LEADER),
    "both": lambda experiment, key: restart_nodes(experiment, RECEIVER, LEADER),
    "all_nodes": lambda experiment, key: restart_nodes(experiment, *experiment.nodes),
    "old_segment": restart_all_nodes_after_other_writes,
    "move": move_slot_to_new_node,
}


@pytest.mark.parametrize("fault", FAULTS)
def test_resent_write_does_not_revive_a_deleted_key(experiment, fault):
    cluster, key = start_cluster(experiment)
    command = (b"SET", key, b"value")
    with cluster.open_socket(RECEIVER) as connection:  # It ends before the reply is read.
        send_commands(connection, command)
        delete_key_once_present(cluster, key)
        FAULTS[fault](experiment, key)
    assert run_commands(cluster, OBSERVER, command, (b"EXISTS", key)) == [REFUSAL, b":0\r\n"]
    # The caller has seen the error, so its next call is a new write.
    assert run_commands(cluster, OBSERVER, command, (b"EXISTS", key)) == [b"+OK\r\n", b":1\r\n"]


@pytest.mark.parametrize("receiver", [LEADER, RECEIVER])
def test_resend_is_refused_while_the_receiving_node_is_dead(experiment, receiver):
    cluster, key = start_cluster(experiment)
    command = (b"SET", key, b"value")
    with cluster.open_socket(receiver) as connection:
        send_commands(connection, command)
        delete_key_once_present(cluster, key)
        cluster.kill_processes(receiver)
    wait_until(lambda: run_commands(cluster, OBSERVER, (b"SET", key, b"newer")) == [b"+OK\r\n"])
    assert run_commands(cluster, OBSERVER, command) == [REFUSAL]
    assert cluster.connect_to_node(OBSERVER).get(key) == b"newer"


def test_resend_gets_no_reply_that_hides_its_first_attempt(experiment):
    cluster, key = start_cluster(experiment)
    observer = cluster.connect_to_node(OBSERVER)
    for command, value, expected_reply in (
        ((b"SET", key, b"a", b"NX"), b"a", REFUSAL),
        ((b"GETSET", key, b"b"), b"b", REFUSAL),
        ((b"SET", key, b"c"), b"c", b"+OK\r\n"),
        ((b"DEL", key), None, REFUSAL),
    ):
        with cluster.open_socket(RECEIVER) as connection:
            send_commands(connection, command)
            wait_until(lambda: observer.get(key) == value)
        assert run_commands(cluster, RECEIVER, command) == [expected_reply], command


def test_resend_is_refused_after_its_link_has_silently_broken(partitionable_experiment):
    cluster, key = start_cluster(partitionable_experiment)
    pipeline = [(b"SET", key, b"a"), (b"SET", key, b"b"), (b"SET", key, b"a"), (b"SET", key, b"c")]
    with cluster.open_socket(RECEIVER) as connection, \
            partitionable_experiment.firewall.drop_replies(cluster.base_port + RECEIVER):
        send_commands(connection, *pipeline)
        wait_until(lambda: cluster.connect_to_node(OBSERVER).get(key) == b"c")
        delete_key_once_present(cluster, key)
        assert run_commands(cluster, RECEIVER, *pipeline) == [REFUSAL] * len(pipeline)
    assert not cluster.connect_to_node(OBSERVER).exists(key)


@pytest.mark.parametrize("receiver", [LEADER, RECEIVER])
def test_first_attempt_is_dropped_after_its_resend_has_overtaken_it(experiment, receiver):
    cluster, key = start_cluster(experiment)
    command = (b"SET", key, b"value")
    with experiment.pause_processes(receiver):
        with cluster.open_socket(receiver) as connection:
            send_commands(connection, command)
            time.sleep(0.2)  # The client's timeout.
        assert run_commands(cluster, OBSERVER, command) == [b"+OK\r\n"]
        delete_key_once_present(cluster, key)
    client = cluster.connect_to_node(receiver)
    wait_until(lambda: client.info()["connected_clients"] == 1)
    assert not client.exists(key)


def test_resend_is_refused_while_its_first_connection_is_stalled(experiment):
    cluster, key = start_cluster(experiment)
    command, large_key = (b"SET", key, b"value"), b"{%s}large" % key
    client = cluster.connect_to_node(LEADER)
    client.set(large_key, bytes(MIB))
    large_gets = [(b"GET", large_key)] * 32
    with contextlib.ExitStack() as stack:
        stalled = stack.enter_context(cluster.open_socket(LEADER))
        send_commands(stalled, command, *large_gets)
        delete_key_once_present(cluster, key)
        # The node cannot buffer the rest of the pipeline of a client that does not read.
        for _ in range(300):
            stalled.sendall(encode_command(b"GET", large_key) * 3200)
        assert client.info()["shed_clients"] == 1
        assert run_commands(cluster, RECEIVER, command) == [REFUSAL]
    assert not client.exists(key)
