"""The two client protocols at the byte level, written from their specifications."""

import enum
import os
import struct
import time

FRAME_HEADER = struct.Struct("<BBBBIII")
RESULT_HEADER = struct.Struct("<HBBI")
BATCH_MAGIC = 0xB5

FrameType = enum.IntEnum("FrameType", {"HELLO": 1, "GET": 3, "WRITE": 4, "HELLO_REPLY": 129,
                                       "RESULTS": 131, "ERROR": 132})
ErrorCode = enum.IntEnum("ErrorCode", {"MALFORMED": 1, "UNSUPPORTED_VERSION": 2,
                                       "UNAUTHENTICATED": 3, "LIMIT_EXCEEDED": 4})
KeyStatus = enum.IntEnum("KeyStatus", {"OK": 0, "NOT_FOUND": 1, "KEY_TOO_LARGE": 6,
                                       "VALUE_TOO_LARGE": 7})


def encode_command(*arguments):
    """Returns the RESP encoding of a command whose `arguments` are bytes."""
    bulk_strings = (b"$%d\r\n%s\r\n" % (len(argument), argument) for argument in arguments)
    return b"*%d\r\n" % len(arguments) + b"".join(bulk_strings)


def encode_frame(frame_type, body=b"", item_count=0, version=1, body_size=None):
    body_size = len(body) if body_size is None else body_size
    return FRAME_HEADER.pack(BATCH_MAGIC, version, frame_type, 0, body_size, 1, item_count) + body


def encode_get_frame(keys):
    body = b"".join(struct.pack("<H", len(key)) + key for key in keys)
    return encode_frame(FrameType.GET, body, len(keys))


def encode_put_item(key, value, mutation_type=1):
    item_header = os.urandom(8) + struct.pack("<QQ", time.time_ns() // 1_000_000, 0)
    return item_header + struct.pack("<BBHI", mutation_type, 0, len(key), len(value)) + key + value


def encode_put_frame(pairs):
    body = b"".join(encode_put_item(key, value) for key, value in pairs)
    return encode_frame(FrameType.WRITE, body, len(pairs))


def read_frame(reader):
    """Returns the type and the body of the next frame of the binary file `reader`."""
    magic, _, frame_type, _, body_size, _, _ = FRAME_HEADER.unpack(reader.read(FRAME_HEADER.size))
    assert magic == BATCH_MAGIC
    return frame_type, reader.read(body_size)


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
