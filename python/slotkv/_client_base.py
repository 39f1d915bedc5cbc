"""The options and the blocking operations that Client and AsyncClient share."""

import dataclasses
import datetime
import operator
import os
from collections.abc import Iterable, Iterator
from typing import Literal, TypeVar, get_args

from numpy.typing import DTypeLike

from slotkv import _native, _requests
from slotkv._dtypes import get_dtype_name
from slotkv._requests import Bytes
from slotkv._session import Path, Session, TlsOptions
from slotkv.errors import SchemaMismatchError, Status
from slotkv.table import AsyncTable, Table, get_info_fields
from slotkv.training import NativeOptions

AnyTable = TypeVar("AnyTable", Table, AsyncTable)
FollowerReads = Literal["off", "hot_slots", "all_slots", "auto"]  # In the order of the C++ enum.
VersionState = Literal["live", "staged", "replaced", "importing"]  # Starts like VersionRole in C++.
ValueAndExpiry = tuple[bytes | None, datetime.datetime | None]

_UNIX_EPOCH = datetime.datetime.fromtimestamp(0, datetime.timezone.utc)
_MILLISECOND = datetime.timedelta(milliseconds=1)
_MAX_TIME = datetime.datetime.max.replace(tzinfo=datetime.timezone.utc)
_MAX_TIME_MS = (_MAX_TIME - _UNIX_EPOCH) // _MILLISECOND


def _create_schema(
    name: str, dtype: DTypeLike, dimension: int, options: NativeOptions
) -> _native.TableInfo:
    dtype_name = get_dtype_name(dtype)
    if not 0 < operator.index(dimension) <= 2**20:
        raise ValueError(f"dimension is {dimension}; a row must have 1 byte to 1 MiB")
    return _native.TableInfo(name, dtype_name, dimension, 0, options)


def copy_names(names: Iterable[str]) -> list[str]:
    if isinstance(names, str):
        raise TypeError("names must be an iterable of names, not one str")
    return list(names)


class ClientBase:
    _should_connect_at_once: bool

    def __init__(
        self,
        seeds: str | Iterable[str],
        *,
        password: str | bytes | None = None,
        password_file: Path | None = None,
        tls: TlsOptions | None = None,
        timeout: float = 10.0,
        io_thread_count: int = 1,
        spin_duration: float = 200e-6,
        follower_reads: FollowerReads | None = None,
        send_thread_count: int = 3,
        cluster_id: str | None = None,
    ) -> None:
        """
        seeds: HOST:PORT of one or more nodes, as a list or separated by commas.
        password, password_file: By default, the password is $SLOTKV_PASSWORD.
        tls: None for plaintext.
        timeout: Seconds to connect, and for each call that has no timeout of its own.
        io_thread_count: Background threads. Each has its own connection to each node.
        spin_duration: Seconds for which a waiting thread busy-polls before it sleeps.
        follower_reads: Which gets may go to a follower. By default, as in the C++ client.
        send_thread_count: Threads, per I/O thread, that share the sends of a batch for many nodes.
        cluster_id: The only cluster to use. By default, that of the password or of the seeds.
        """
        seed_list = seeds.split(",") if isinstance(seeds, str) else list(seeds)
        # These checks precede the native module's, whose message would quote the password.
        if not all(isinstance(seed, str) for seed in seed_list):
            raise TypeError(f"seeds must be HOST:PORT strings, not {seed_list!r}")
        if not (tls is None or isinstance(tls, TlsOptions)):
            raise TypeError(f"tls must be a slotkv.TlsOptions or None, not {type(tls).__name__}")
        if not (cluster_id is None or isinstance(cluster_id, str)):
            raise TypeError(f"cluster_id must be a str or None, not {type(cluster_id).__name__}")
        if not 1 <= operator.index(io_thread_count) <= 256:
            raise ValueError(f"io_thread_count is {io_thread_count}; it must be 1 to 256")
        if not 0 <= operator.index(send_thread_count) <= 16:
            raise ValueError(f"send_thread_count is {send_thread_count}; it must be 0 to 16")
        choices = get_args(FollowerReads)
        if follower_reads is not None and follower_reads not in choices:
            raise ValueError(f"follower_reads is {follower_reads!r}; it must be one of {choices}")
        uses_environment = password is None and password_file is None
        connection_arguments = (
            [seed.strip().encode() for seed in seed_list],
            None if uses_environment else os.fsencode(password or ""),
            os.fsencode(password_file or ""),
            None if tls is None else [os.fsencode(field) for field in dataclasses.astuple(tls)],
            float(timeout),
            io_thread_count,
            float(spin_duration),
            None if follower_reads is None else choices.index(follower_reads),
            send_thread_count,
        )
        self._session = Session(
            connection_arguments, float(spin_duration), (cluster_id or "").encode()
        )
        if self._should_connect_at_once:
            try:
                self._session.get_connection()
            except BaseException:
                self._session.close()  # After an interrupt, the attempt is still running.
                raise

    def _get_with_expiry(self, key: Bytes, timeout: float | None) -> ValueAndExpiry:
        connection, remaining = self._session.wait_for_connection(timeout)
        status, value, expiry_ms = connection.get_with_expiry(key, remaining)
        if status == Status.NOT_FOUND:
            return None, None
        _requests.check_status(status)
        if expiry_ms > _MAX_TIME_MS:
            return value, _MAX_TIME
        return value, _UNIX_EPOCH + expiry_ms * _MILLISECOND if expiry_ms else None

    def _scan_pages(
        self, prefix: Bytes, includes_values: bool, timeout: float | None
    ) -> Iterator[list[tuple[bytes, bytes]]]:
        scan = _native.Scan(prefix, includes_values)
        while not scan.is_done():
            status, entries = scan.read_entries(*self._session.wait_for_connection(timeout))
            _requests.check_status(status)
            yield entries

    def _create_handle(self, table_class: type[AnyTable], info: _native.TableInfo) -> AnyTable:
        return table_class(self._session, *get_info_fields(info))

    def _create_table(
        self,
        table_class: type[AnyTable],
        name: str,
        dtype: DTypeLike,
        dimension: int,
        options: NativeOptions,
    ) -> AnyTable:
        schema = _create_schema(name, dtype, dimension, options)
        info = self._session.get_connection().create_table(name, schema.dtype, dimension, options)
        return self._create_handle(table_class, info)

    def _open_table(
        self, table_class: type[AnyTable], name: str, dtype: DTypeLike, dimension: int | None
    ) -> AnyTable:
        info = self._session.get_connection().open_table(name)
        if dtype is not None and get_dtype_name(dtype) != info.dtype:
            raise SchemaMismatchError(
                f'table "{name}" has dtype {info.dtype}, not {get_dtype_name(dtype)}'
            )
        if dimension is not None and dimension != info.dimension:
            raise SchemaMismatchError(
                f'table "{name}" has dimension {info.dimension}, not {dimension}'
            )
        return self._create_handle(table_class, info)

    def _list_tables(self, table_class: type[AnyTable]) -> list[AnyTable]:
        entries = self._session.get_connection().list_tables()
        return [self._create_handle(table_class, info) for info in entries if not info.is_dropped]

    def _drop_table(self, table: str | Table | AsyncTable) -> None:
        if isinstance(table, (Table, AsyncTable)):
            self._session.get_connection().drop_exact_table(self._get_infos([table])[0])
        else:
            self._session.get_connection().drop_table(table)

    def _get_infos(self, tables: Iterable[Table | AsyncTable]) -> list[_native.TableInfo]:
        cluster_id = self._session.get_connection().get_cluster_id()
        infos = []
        for table in tables:
            if not isinstance(table, (Table, AsyncTable)):
                raise TypeError(f"a version must be a table, not {type(table).__name__}")
            if table._cluster_id != cluster_id:
                raise ValueError(f'table "{table.name}" is of another cluster')
            infos.append(table._info)
        return infos

    def _create_version(
        self,
        table_class: type[AnyTable],
        name: str,
        dtype: DTypeLike,
        dimension: int,
        options: NativeOptions,
    ) -> AnyTable:
        schema = _create_schema(name, dtype, dimension, options)
        info = _native.create_version(self._session.get_connection(), schema)
        return self._create_handle(table_class, info)

    def _publish(self, versions: Iterable[AnyTable], expected: Iterable[AnyTable] | None) -> None:
        expected_infos = None if expected is None else self._get_infos(expected)
        _native.publish(self._session.get_connection(), self._get_infos(versions), expected_infos)

    def _open_tables(self, table_class: type[AnyTable], names: Iterable[str]) -> list[AnyTable]:
        name_list = copy_names(names)
        infos = _native.open_tables(self._session.get_connection(), name_list)
        return [self._create_handle(table_class, info) for info in infos]

    def _list_versions(
        self, table_class: type[AnyTable], name: str
    ) -> list[tuple[AnyTable, VersionState]]:
        states = get_args(VersionState)
        return [
            (self._create_handle(table_class, info), states[-1 if info.is_importing else info.role])
            for info in _native.list_versions(self._session.get_connection(), name)
        ]

    def _drop_version(self, version: Table | AsyncTable) -> None:
        _native.drop_version(self._session.get_connection(), self._get_infos([version])[0])

    def _warm_version(self, version: Table | AsyncTable, max_rate: float | None) -> int:
        [info] = self._get_infos([version])
        return _native.warm_version(self._session.get_connection(), info, max_rate)
