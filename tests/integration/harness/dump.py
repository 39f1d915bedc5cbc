"""Reads a dump as docs/formats/dump.md describes it, without verifying its checksums."""

import io
import struct

import redis.crc

HEADER_BYTES = 32
BLOCK_HEADER = struct.Struct("<IIQ")
TRAILER_TYPE = 2


def read_varint(stream):
    value = shift = 0
    while (byte := stream.read(1)[0]) >= 0x80:
        value |= (byte & 0x7F) << shift
        shift += 7
    return value | byte << shift


def read_dump(path):
    """Returns the value of each key. Fails if a key has two records that are not superseded."""
    stream = io.BytesIO(path.read_bytes()[HEADER_BYTES:])
    records = []
    while True:
        block_type, payload_bytes, _ = BLOCK_HEADER.unpack(stream.read(BLOCK_HEADER.size))
        block_end = stream.tell() + payload_bytes
        if block_type == TRAILER_TYPE:
            break
        while stream.tell() < block_end:
            records.append((stream.read(read_varint(stream)), stream.read(read_varint(stream))))
            read_varint(stream)  # The expiry time.
    assert read_varint(stream) == len(records)
    restart_indexes = {}
    while stream.tell() < block_end:
        slot = read_varint(stream)
        restart_indexes[slot] = read_varint(stream)
    records = [(key, value) for index, (key, value) in enumerate(records)
               if index >= restart_indexes.get(redis.crc.key_slot(key), 0)]
    values = dict(records)
    assert len(values) == len(records), "the dump repeats a key"
    return values
