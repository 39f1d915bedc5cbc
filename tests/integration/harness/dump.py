"""Reads a dump as docs/formats/dump.md describes it, without verifying its checksums."""

import io
import itertools
import pathlib
import struct
from collections.abc import Iterator

from harness.wire import read_varint

HEADER_BYTES = 32
BLOCK_HEADER = struct.Struct("<IIQ")

Record = tuple[bytes, bytes | None]


def read_payload(contents: bytes, offset: int) -> bytes:
    _, payload_bytes, _ = BLOCK_HEADER.unpack_from(contents, offset)
    return contents[offset + BLOCK_HEADER.size:offset + BLOCK_HEADER.size + payload_bytes]


def iterate_chain(contents: bytes, offset: int) -> Iterator[Record]:
    """Yields the records of a slot, newest first."""
    while offset:
        payload = read_payload(contents, offset)
        stream = io.BytesIO(payload)
        offset, records = read_varint(stream), []
        while stream.tell() < len(payload):
            key, value = stream.read(read_varint(stream)), None
            if size_field := read_varint(stream):
                value = stream.read(size_field - 1)
                read_varint(stream)  # The expiry time.
            records.append((key, value))
        yield from reversed(records)


def read_records(path: pathlib.Path) -> tuple[list[Record], list[Record], list[Record]]:
    """Returns the changes, the bases and the obsolete records of one part."""
    contents = path.read_bytes()
    summary_offset = int.from_bytes(read_payload(contents, HEADER_BYTES), "little")
    stream = io.BytesIO(read_payload(contents, summary_offset))
    changes, bases, obsolete_records = [], [], []
    for _ in range(read_varint(stream)):
        _epoch, _sequence, has_chain = (read_varint(stream) for _ in range(3))
        if has_chain:
            offset, change_count, has_base = (read_varint(stream) for _ in range(3))
            records = iterate_chain(contents, offset)
            changes += itertools.islice(records, change_count)
            bases += itertools.islice(records, read_varint(stream) if has_base else 0)
            obsolete_records += records
    return changes, bases, obsolete_records


def read_dump(path: pathlib.Path) -> dict[bytes, bytes]:
    """Returns the value of each key of a full dump that has one part."""
    changes, bases, _ = read_records(path)
    for records in (changes, bases):
        assert len(dict(records)) == len(records), "the dump repeats a key"
    return {key: value for key, value in dict(bases + changes).items() if value is not None}


def read_synced_bytes(checkpoint_path: pathlib.Path) -> int:
    """Returns the size of the partial file by the checkpoint of a dump, or 0 without one."""
    if not checkpoint_path.exists():
        return 0
    stream = io.BytesIO(checkpoint_path.read_bytes()[16:])
    _record_bytes, _source_id, _file_id, synced_bytes = (read_varint(stream) for _ in range(4))
    return synced_bytes
