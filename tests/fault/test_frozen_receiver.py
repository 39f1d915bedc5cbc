"""A node whose clocks stop during a pause drops the writes that its clients have resent."""

import socket

from harness.programs import wait_until
from test_paused_clock import restart_with_stoppable_clocks, suspend_with_clocks
from test_resp_resend import LEADER, OBSERVER, RECEIVER, REFUSAL, send_commands


def test_parsed_write_does_not_follow_its_resend(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    pause_path = restart_with_stoppable_clocks(cluster, [RECEIVER], tmp_path)
    [key] = cluster.list_keys_of_leader(LEADER, 1)
    leader, receiver = cluster.get_processes(LEADER, RECEIVER)
    client = cluster.connect_to_node(OBSERVER)
    with cluster.open_socket(RECEIVER) as connection, connection.makefile("rb") as reader:
        leader.suspend()
        wait_until(lambda: leader.status() == "stopped")
        send_commands(connection, (b"GET", key), (b"SET", key, b"value"))  # SET awaits GET.
        receiver_client = cluster.connect_to_node(RECEIVER)
        wait_until(lambda: receiver_client.info()["forwarded_commands"] == 2)
        receiver.suspend()
        wait_until(lambda: receiver.status() == "stopped")  # Otherwise it may still forward SET.
        leader.resume()
        suspend_with_clocks([receiver], pause_path)
        connection.shutdown(socket.SHUT_WR)  # As a proxy does once its client has timed out.
        assert client.set(key, "value")
        assert client.delete(key) == 1
        receiver.resume()
        replies = reader.read()
    assert not client.exists(key), replies
    assert replies == b"$-1\r\n" + REFUSAL
