"""Catalog and row requests at the byte level, to a chosen node. See docs/formats/tables.md."""

import dataclasses
import enum
import io
import struct
from collections.abc import Iterable, Sequence

import redis.crc

from harness.cluster import Cluster
from harness.programs import wait_until
from harness.wire import (
    FrameType, encode_frame, fetch_replicas, read_frame, read_results, read_varint
)

READ_CATALOG, CHANGE_CATALOG, CATALOG_REPLY = 7, 8, 133
CREATE_TABLE, DROP_TABLE, FORGET_TABLE, BEGIN_JOB, ADD_TABLES, FINISH_JOB = range(6)
INT8 = 3
ROW_SCHEMA = (INT8, 1, *[0] * 7, 8)  # The fields of a definition after its name.
ROW_KEYS_FLAG = 64
ROW_FLAG = 128
CATALOG_OK, CATALOG_UNAVAILABLE = 0, 1


class State(enum.IntEnum):
    IMPORTING = 0
    LIVE = 1
    DROPPING = 2
    DROPPED = 3


class RowStatus(enum.IntEnum):
    OK = 0
    UNAVAILABLE = 3
    TABLE_DROPPED = 12
    TOKEN_REVOKED = 13


@dataclasses.dataclass
class Table:
    id: int
    name: str
    dtype: int
    dimension: int
    initializer_type: int
    initializer_scale_bits: int
    initializer_seed: int
    optimizer_type: int
    epsilon_bits: int
    initial_accumulator_bits: int
    time_to_live_ms: int
    id_bytes: int
    state: int
    restore_id: int
    drop_version: int
    max_delete_rate: int
    deleted_row_count: int
    role: int
    switch_version: int
    creation_id: int
    attributes: str


@dataclasses.dataclass
class Reply:
    """The fields that precede the jobs."""
    status: int
    message: str
    version: int
    last_table_id: int
    token: int
    tables: list[Table]
    next_table_id: int
    job_count: int


def encode_fields(*fields: int | str) -> bytes:
    output = bytearray()
    for field in fields:
        number = len(field) if isinstance(field, str) else field
        while number >= 128:
            output.append(number % 128 + 128)
            number //= 128
        output += bytes([number]) + (field.encode() if isinstance(field, str) else b"")
    return bytes(output)


def read_field(reader: io.BytesIO, field_type: object) -> object:
    if dataclasses.is_dataclass(field_type):
        fields = dataclasses.fields(field_type)
        return field_type(*(read_field(reader, field.type) for field in fields))
    number = read_varint(reader)
    if field_type is str:
        return reader.read(number).decode()
    return number if field_type is int else [read_field(reader, Table) for _ in range(number)]


def send_request(cluster: Cluster, node: int, frame_type: int, *fields: int | str) -> Reply:
    with cluster.open_socket(node) as connection:
        connection.sendall(encode_frame(frame_type, encode_fields(*fields)))
        reply_type, body = read_frame(connection.makefile("rb"))
    assert reply_type == CATALOG_REPLY, body
    return read_field(io.BytesIO(body), Reply)


def execute_request(cluster: Cluster, node: int, frame_type: int, *fields: int | str) -> Reply:
    """Repeats the request while the catalog is unavailable. It must then succeed."""
    replies = []

    def is_answered() -> bool:
        replies.append(send_request(cluster, node, frame_type, *fields))
        return replies[-1].status != CATALOG_UNAVAILABLE

    wait_until(is_answered)
    assert replies[-1].status == CATALOG_OK, replies[-1].message
    return replies[-1]


def execute_command(cluster: Cluster, *fields: int | str, node: int = 0) -> Reply:
    return execute_request(cluster, node, CHANGE_CATALOG, *fields)


def query_catalog(cluster: Cluster, name: str = "", first_id: int = 0, node: int = 0) -> Reply:
    return execute_request(cluster, node, READ_CATALOG, name, first_id, True, 0)


def read_tables(cluster: Cluster, name: str = "", node: int = 0) -> list[Table]:
    pages = [query_catalog(cluster, name, 0, node)]
    while pages[-1].next_table_id:
        pages.append(query_catalog(cluster, name, pages[-1].next_table_id, node))
    return [table for page in pages for table in page.tables]


def create_table(cluster: Cluster, name: str, node: int = 0) -> int:
    """Returns the ID of the table, whose rows have one byte."""
    last_id = query_catalog(cluster, name, node=node).last_table_id
    reply = execute_command(cluster, CREATE_TABLE, name, *ROW_SCHEMA, last_id, node=node)
    return reply.tables[0].id


def begin_job(cluster: Cluster, run_id: int, table_name: str | None = None) -> int:
    """Takes over the import of `table_name`, or else the restore, and returns the new token."""
    definition = [True, table_name, *ROW_SCHEMA] if table_name else [False]
    version = query_catalog(cluster, "any").version
    fields = [*definition, "input" if table_name else "", 1, run_id, version, 0, 0, False, 0, 1]
    return execute_command(cluster, BEGIN_JOB, *fields).token


def create_tables(cluster: Cluster, names: Sequence[str]) -> None:
    """Creates many tables quickly, as a restore does."""
    token = begin_job(cluster, run_id=1)
    chunk_size = 15_000 // (4 + len(ROW_SCHEMA) + max(map(len, names)))
    for start in range(0, len(names), chunk_size):
        chunk = names[start:start + chunk_size]
        fields = [field for name in chunk for field in (name, *ROW_SCHEMA, 0, 0, 0)]
        execute_command(cluster, ADD_TABLES, token, len(chunk), *fields, 0)
    execute_command(cluster, FINISH_JOB, token, 0)


def encode_row_key(table_id: int, row_id: int) -> bytes:
    mixed = (row_id ^ row_id >> 32) * 0x9E3779B97F4A7C15 % 2**64
    number = table_id << 70 | mixed ^ mixed >> 32
    return bytes(0x80 | number >> shift & 0x7F for shift in range(105, -1, -7))


def send_to_leaders(cluster: Cluster, frame_type: int, items: dict[bytes, bytes],
                    flags: int = 0) -> set[int]:
    """Sends the encoded item of each key to its leader once, and returns the statuses."""
    with cluster.open_socket() as connection:
        replicas = fetch_replicas(connection)
    bodies: dict[int, list[bytes]] = {}
    for key, item in items.items():
        bodies.setdefault(replicas[redis.crc.key_slot(key)][0], []).append(item)
    statuses = set()
    for node, body in bodies.items():
        with cluster.open_socket(node) as connection:
            connection.sendall(encode_frame(frame_type, b"".join(body), len(body), flags=flags))
            statuses |= {status for status, _ in read_results(connection.makefile("rb"), len(body))}
    return statuses


def put_rows(cluster: Cluster, keys: Iterable[bytes], token: int = 0) -> set[int]:
    header = struct.pack("<QQQBBHI", 0, 0, ROW_FLAG | token << 16, 1, 0, 16, 1)
    return send_to_leaders(cluster, FrameType.WRITE, {key: header + key + b"\1" for key in keys})


def put_orphaned_rows(cluster: Cluster, rows: dict[bytes, bytes]) -> None:
    """Stores rows of a dropped table, as the restore of a dump that has such keys does."""
    token = begin_job(cluster, run_id=1)
    items = {
        key: struct.pack("<QQQBBHI", 0, 0, token << 16, 1, 0, len(key), len(value)) + key + value
        for key, value in rows.items()
    }
    wait_until(lambda: send_to_leaders(cluster, FrameType.WRITE, items) == {RowStatus.OK})
    execute_command(cluster, FINISH_JOB, token, 0)


def get_rows(cluster: Cluster, keys: Iterable[bytes]) -> set[int]:
    items = {key: struct.pack("<H", len(key)) + key for key in keys}
    return send_to_leaders(cluster, FrameType.GET, items, ROW_KEYS_FLAG)
