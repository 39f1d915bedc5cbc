"""Invalid requests get a clear error, write nothing and do not disturb other clients."""

import socket

import pytest
import redis

from harness.programs import MAX_BATCH_KEYS, MAX_KEY_BYTES, MAX_REQUEST_BYTES, MAX_VALUE_BYTES
from harness.wire import (
    ErrorCode, FrameType, KeyStatus, encode_command, encode_frame, encode_get_frame,
    encode_put_frame, encode_put_item, read_error, read_results,
)

pytestmark = pytest.mark.smoke

ORIGINAL_VALUE = b"original"


@pytest.fixture
def key(shared_cluster):
    """A key of node 0. A connection from before the test must read the same value after it."""
    key = shared_cluster.list_keys_of_leader(0, 1)[0]
    client = shared_cluster.connect_to_node(single_connection_client=True)
    assert client.set(key, ORIGINAL_VALUE)
    key_count = client.dbsize()
    yield key
    assert client.get(key) == ORIGINAL_VALUE
    assert client.set(key, ORIGINAL_VALUE)
    assert client.dbsize() == key_count


def send_request(cluster, request):
    """Sends `request` on a new connection and ends the input. Returns a file of the replies."""
    with cluster.open_socket() as connection:
        connection.sendall(request)
        connection.shutdown(socket.SHUT_WR)
        return connection.makefile("rb")


@pytest.mark.parametrize(
    "request_bytes",
    [
        pytest.param(b"*x\r\n", id="count_is_not_a_number"),
        pytest.param(b"*99999999999999999999999\r\n", id="count_overflows"),
        pytest.param(b"*1\r\n:5\r\n", id="argument_is_not_a_bulk_string"),
        pytest.param(b"*1\r\n$-5\r\n", id="negative_size"),
        pytest.param(b"*1\r\n$4\r\nPINGxx", id="missing_terminator"),
        pytest.param(b"*2\r\n$3\r\nGET\r\n$99999999999999999999999\r\n", id="size_overflows"),
        pytest.param(b"\x00\xff\xfe binary\r\n", id="binary_inline_command"),
        pytest.param(encode_command(b"NOSUCHCOMMAND\r\n+OK"), id="unknown_command_with_crlf"),
        pytest.param(encode_command(b"SET", b"only a key"), id="missing_argument"),
        pytest.param(encode_command(b"MSET", b"a", b"1", b"a"), id="odd_argument_count"),
    ],
)
def test_malformed_resp_request_gets_one_error(shared_cluster, key, request_bytes):
    reply_lines = send_request(shared_cluster, request_bytes).readlines()
    assert [line[:4] for line in reply_lines] == [b"-ERR"]


@pytest.mark.parametrize("protocol", ["resp", "batch"])
def test_truncated_put_writes_nothing(shared_cluster, key, protocol):
    if protocol == "resp":
        request = encode_command(b"SET", key, b"truncated")
    else:
        request = encode_put_frame([(key, b"truncated")])
    for size in range(1, len(request)):
        assert send_request(shared_cluster, request[:size]).read() == b""


def test_incomplete_requests_do_not_block_other_clients(shared_cluster, key):
    prefix = encode_command(b"SET", key, bytes(MAX_VALUE_BYTES))[:100]
    connections = [shared_cluster.open_socket() for _ in range(200)]
    for connection in connections:
        connection.sendall(prefix)
    assert shared_cluster.connect_to_node().set(key, ORIGINAL_VALUE)


@pytest.mark.parametrize(
    "key_padding_size, value_size, limit",
    [
        pytest.param(MAX_KEY_BYTES, 1, MAX_KEY_BYTES, id="key"),
        pytest.param(0, MAX_VALUE_BYTES + 1, MAX_VALUE_BYTES, id="value"),
    ],
)
def test_oversized_mset_names_the_limit(shared_cluster, key, key_padding_size, value_size, limit):
    other_key = (b"{%s}" % key).ljust(key_padding_size + 1, b"k")
    client = shared_cluster.connect_to_node(single_connection_client=True)
    with pytest.raises(redis.ResponseError, match=str(limit)):
        client.mset({key: b"replaced", other_key: bytes(value_size)})
    assert client.ping()


def test_mget_of_too_many_keys_names_the_limit(shared_cluster, key):
    client = shared_cluster.connect_to_node()
    assert client.mget([key] * MAX_BATCH_KEYS) == [ORIGINAL_VALUE] * MAX_BATCH_KEYS
    with pytest.raises(redis.ResponseError, match=str(MAX_BATCH_KEYS)):
        client.mget([key] * (MAX_BATCH_KEYS + 1))


def test_resp_request_above_the_size_limit_names_a_limit(shared_cluster, key):
    with pytest.raises(redis.ResponseError, match=f"{MAX_REQUEST_BYTES}|{MAX_VALUE_BYTES}"):
        shared_cluster.connect_to_node().set(key, bytes(4 * MAX_REQUEST_BYTES))


@pytest.mark.parametrize(
    "frame, expected_code, expected_text",
    [
        pytest.param(encode_frame(FrameType.GET, version=99), ErrorCode.UNSUPPORTED_VERSION, "99",
                     id="unknown_version"),
        pytest.param(encode_frame(77), ErrorCode.MALFORMED, "", id="unknown_type"),
        pytest.param(encode_frame(FrameType.GET, b"\x09\x00abc", 1), ErrorCode.MALFORMED, "",
                     id="key_exceeds_body"),
        pytest.param(encode_frame(FrameType.GET, b"\x01\x00a", 2), ErrorCode.MALFORMED, "",
                     id="missing_item"),
        pytest.param(encode_frame(FrameType.GET, b"\x01\x00a!", 1), ErrorCode.MALFORMED, "",
                     id="trailing_bytes"),
        pytest.param(encode_frame(FrameType.GET, body_size=2**32 - 1), ErrorCode.LIMIT_EXCEEDED,
                     str(MAX_REQUEST_BYTES), id="oversized_frame"),
        pytest.param(encode_get_frame([b"k"] * (MAX_BATCH_KEYS + 1)), ErrorCode.LIMIT_EXCEEDED,
                     str(MAX_BATCH_KEYS), id="too_many_keys"),
    ],
)
def test_invalid_frame_gets_an_error(shared_cluster, key, frame, expected_code, expected_text):
    code, message = read_error(send_request(shared_cluster, frame))
    assert code == expected_code
    assert message and expected_text in message


def test_malformed_item_cancels_the_whole_write_frame(shared_cluster, key):
    body = encode_put_item(key, b"replaced") + encode_put_item(key, b"x", mutation_type=9)
    code, _ = read_error(send_request(shared_cluster, encode_frame(FrameType.WRITE, body, 2)))
    assert code == ErrorCode.MALFORMED


def test_oversized_batch_items_fail_individually(shared_cluster, key):
    oversized_key = (b"{%s}" % key).ljust(MAX_KEY_BYTES + 1, b"k")
    pairs = [(oversized_key, b"v"), (key, ORIGINAL_VALUE), (key, bytes(MAX_VALUE_BYTES + 1))]
    results = read_results(send_request(shared_cluster, encode_put_frame(pairs)), len(pairs))
    assert [status for status, _ in results] == [
        KeyStatus.KEY_TOO_LARGE, KeyStatus.OK, KeyStatus.VALUE_TOO_LARGE
    ]
    results = read_results(send_request(shared_cluster, encode_get_frame([oversized_key, key])), 2)
    assert results == [(KeyStatus.KEY_TOO_LARGE, b""), (KeyStatus.OK, ORIGINAL_VALUE)]


def test_client_request_on_the_peer_port_writes_nothing(shared_cluster, key):
    host, port = shared_cluster.get_local_status()["nodes"][0]["peer_address"].split(":")
    with pytest.raises((redis.ConnectionError, redis.InvalidResponse)):
        redis.Redis(host, port).set(key, bytes(1000))
