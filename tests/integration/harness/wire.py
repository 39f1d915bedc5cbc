"""The two client protocols at the byte level, written from their specifications."""

import enum
import io
import os
import struct
import time

FRAME_HEADER = struct.Struct("<BBBBIII")
RESULT_HEADER = struct.Struct("<HBBI")
BATCH_MAGIC = 0xB5
BATCH_VERSION = 3
FOLLOWER_READS_FLAG = 1
NO_NODE = 65535
SLOT_COUNT = 16384

FrameType = enum.IntEnum("FrameType", {"HELLO": 1, "GET_ROUTES": 2, "GET": 3, "WRITE": 4,
                                       "HELLO_REPLY": 129, "ROUTES": 130, "RESULTS": 131,
                                       "ERROR": 132})
ErrorCode = enum.IntEnum("ErrorCode", {"MALFORMED": 1, "UNSUPPORTED_VERSION": 2,
                                       "UNAUTHENTICATED": 3, "LIMIT_EXCEEDED": 4})
KeyStatus = enum.IntEnum("KeyStatus", {"OK": 0, "NOT_FOUND": 1, "KEY_TOO_LARGE": 6,
                                       "VALUE_TOO_LARGE": 7})


def encode_command(*arguments):
    """Returns the RESP encoding of a command whose `arguments` are bytes."""
    bulk_strings = (b"$%d\r\n%s\r\n" % (len(argument), argument) for argument in arguments)
    return b"*%d\r\n" % len(arguments) + b"".join(bulk_strings)


def encode_frame(frame_type, body=b"", item_count=0, version=BATCH_VERSION,
                 body_size=None, flags=0):
    body_size = len(body) if body_size is None else body_size
    header = FRAME_HEADER.pack(BATCH_MAGIC, version, frame_type, flags, body_size, 1, item_count)
    return header + body


def encode_get_frame(keys):
    body = b"".join(struct.pack("<H", len(key)) + key for key in keys)
    return encode_frame(FrameType.GET, body, len(keys))


def encode_put_item(key, value, mutation_type=1, clock_lead_ms=0, is_retry=False):
    timestamp_ms = time.time_ns() // 1_000_000 + clock_lead_ms
    item_header = os.urandom(8) + struct.pack("<QQ", timestamp_ms, is_retry)
    return item_header + struct.pack("<BBHI", mutation_type, 0, len(key), len(value)) + key + value


def encode_put_frame(pairs, **options):
    body = b"".join(encode_put_item(key, value, **options) for key, value in pairs)
    return encode_frame(FrameType.WRITE, body, len(pairs))


def read_frame(reader):
    """Returns the type and the body of the next frame of the binary file `reader`."""
    magic, _, frame_type, _, body_size, _, _ = FRAME_HEADER.unpack(reader.read(FRAME_HEADER.size))
    assert magic == BATCH_MAGIC
    return frame_type, reader.read(body_size)


def read_varint(reader):
    byte = reader.read(1)[0]
    return byte if byte < 128 else byte - 128 + 128 * read_varint(reader)


def fetch_replicas(connection):
    """Returns the node IDs of each slot, the leader first, from the socket `connection`."""
    def read_runs(node_count):
        slots = []
        while len(slots) < SLOT_COUNT:
            slots += read_varint(table) * [[read_varint(table) for _ in range(node_count)]]
        return slots

    connection.sendall(encode_frame(FrameType.GET_ROUTES, bytes(8), flags=FOLLOWER_READS_FLAG))
    table = io.BytesIO(read_frame(connection.makefile("rb"))[1])
    read_varint(table)  # The map version.
    for _ in range(read_varint(table)):  # The ID and the address of each node.
        read_varint(table)
        table.read(read_varint(table))
    return [[node for node in leader + followers if node != NO_NODE]
            for leader, followers in zip(read_runs(1), read_runs(2))]


def read_error(reader):
    """Returns the code and the message of the next frame, which must be an error."""
    frame_type, body = read_frame(reader)
    assert frame_type == FrameType.ERROR
    return body[0], body[1:].decode()


def read_results(reader, item_count):
    """Returns the status and the payload of each item of one request."""
    results = {}
    while len(results) < item_count:
        frame_type, body = read_frame(reader)
        assert frame_type == FrameType.RESULTS, body
        offset = 0
        while offset < len(body):
            item_index, status, _, payload_size = RESULT_HEADER.unpack_from(body, offset)
            offset += RESULT_HEADER.size + payload_size
            results[item_index] = (status, body[offset - payload_size:offset])
    return [results[item_index] for item_index in range(item_count)]
