"""A client that speaks the protocol itself can neither starve nor change the cuts of others."""

import concurrent.futures
import contextlib
import socket
import struct
import threading

import pytest

from harness.bulk import import_client_package
from harness.wire import FrameType, encode_frame, read_frame, read_results

STREAM_FRAME = 9
HOLD, RELEASE, END = 5, 6, 7
LONGEST_WAIT_NS = 2**64 - 1


@contextlib.contextmanager
def connect_to_gate(cluster, password="", source_host="127.0.0.1"):
    """Yields a function that sends one item to node 0, and returns the token of its result."""
    host, port = cluster.get_address(0).split(":")
    with socket.create_connection((host, int(port)), source_address=(source_host, 0)) as connection:
        reader = connection.makefile("rb")
        connection.sendall(encode_frame(FrameType.HELLO, password.encode()))
        assert read_frame(reader)[0] == FrameType.HELLO_REPLY

        def send_item(item_type, argument):
            item = struct.pack("<BBHHHQQ", item_type, 0, 0, 0, 0, argument, 0)
            connection.sendall(encode_frame(STREAM_FRAME, item, 1))
            [(_, payload)] = read_results(reader, 1)
            return struct.unpack("<Q", payload)[0]

        yield send_item


@pytest.mark.parametrize("password, source_host", [
    ("ranker 5521", "127.0.0.1"), ("trainer 8830", "127.0.0.2"),
], ids=["other credential", "other address"])
def test_forged_waits_do_not_starve_another_client(cluster, tmp_path, password, source_host):
    password_file = tmp_path / "read-only-password"
    password_file.write_text("ranker 5521\n")
    cluster.programs.environment["SLOTKV_PASSWORD"] = "trainer 8830"
    cluster.create(cores=1, server_option=f"read-only-password-file={password_file}")
    is_stopped = threading.Event()

    def request_holds():
        while not is_stopped.wait(0.001):
            send_item(HOLD, LONGEST_WAIT_NS)

    slotkv = import_client_package()
    with (connect_to_gate(cluster, password, source_host) as send_item,
          slotkv.Client(cluster.seed, password="trainer 8830", timeout=60) as client,
          concurrent.futures.ThreadPoolExecutor() as pool):
        assert send_item(HOLD, LONGEST_WAIT_NS) != 0
        competitor = pool.submit(request_holds)
        try:
            client.take_cut()
        finally:
            is_stopped.set()
        competitor.result()


def test_token_of_one_hold_does_not_reveal_the_next(cluster):
    """An early release at one node would let a cut pass that is not one point in time."""
    cluster.create(cores=1)
    with connect_to_gate(cluster) as send_forged_item, connect_to_gate(cluster) as send_item:
        own_token = send_forged_item(HOLD, 0)
        send_forged_item(END, own_token)
        while (token := send_item(HOLD, 0)) == 0:
            pass
        for guessed_token in (0, own_token, own_token + 1):
            assert send_forged_item(RELEASE, guessed_token) == 0
            send_forged_item(END, guessed_token)
        assert send_item(RELEASE, token) == token
