"""The types of the extension module in python/src. Statuses are the values of errors.Status."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from slotkv._requests import Bytes
from slotkv.training import NativeOptions

VERSION: str

def describe_status(__status: int) -> str: ...
def get_fork_count() -> int: ...

class TableInfo:
    def __init__(
        self, __name: str, __dtype: str, __dimension: int, __table_id: int, __options: NativeOptions
    ) -> None: ...
    @property
    def options(self) -> NativeOptions: ...
    @property
    def name(self) -> str: ...
    @property
    def dtype(self) -> str: ...
    @property
    def operand_dtype(self) -> str: ...
    @property
    def dimension(self) -> int: ...
    @property
    def role(self) -> int: ...
    @property
    def is_importing(self) -> bool: ...
    @property
    def table_id(self) -> int: ...
    @property
    def is_dropped(self) -> bool: ...

class Connection:
    def __init__(
        self,
        __seeds: Sequence[bytes],
        __password: bytes,
        __password_file: bytes,
        __tls: Sequence[bytes] | None,
        __timeout: float,
        __io_thread_count: int,
        __spin_duration: float,
        __follower_reads: int | None,
        __send_thread_count: int,
        __cluster_id: bytes,
    ) -> None: ...
    def connect(self) -> None: ...
    def get_cluster_id(self) -> bytes: ...
    def get_fallback_seeds(self) -> list[str]: ...
    def close(self) -> None: ...
    def get_with_expiry(self, __key: Bytes, __timeout: float | None) -> tuple[int, bytes, int]: ...
    def open_table(self, __name: str) -> TableInfo: ...
    def create_table(
        self, __name: str, __dtype: str, __dimension: int, __options: NativeOptions
    ) -> TableInfo: ...
    def drop_table(self, __name: str) -> None: ...
    def drop_exact_table(self, __table: TableInfo) -> None: ...
    def list_tables(self) -> list[TableInfo]: ...

class Cancellation:
    def cancel(self) -> None: ...
    def __enter__(self) -> None: ...
    def __exit__(self, __type: object, __exception: object, __traceback: object) -> None: ...

class CompletionQueue:
    def __init__(self) -> None: ...
    def fileno(self) -> int: ...
    def drain(self, __output: list[tuple[Any, Call, Connection]]) -> None: ...

class Call:
    def execute(self, __connection: Connection, __timeout: float | None) -> None: ...
    def submit(
        self,
        __connection: Connection,
        __timeout: float | None,
        __queue: CompletionQueue,
        __future: object,
    ) -> None: ...
    def fail(self, __status: int) -> None: ...
    def get_statuses(self) -> bytes: ...
    def get_failure(self) -> int: ...

class GetCall(Call):
    def __init__(self, __keys: Iterable[Bytes]) -> None: ...
    def get_values(self) -> list[bytes | None]: ...

class WriteCall(Call):
    def __init__(
        self,
        __keys: Iterable[Bytes],
        __values: list[Bytes] | None,
        __time_to_live_ms: int,
        __should_keep_expiry: bool,
        __condition: int,
        __if_equal: list[Bytes] | None,
    ) -> None: ...

class RowCall(Call):
    def __init__(
        self,
        __requests: Sequence[
            tuple[TableInfo, NDArray[Any], NDArray[Any] | np.dtype[Any] | None, bytes]
        ],
        __type: int,
        __has_one_deadline: bool,
        __time_to_live_ms: int,
        __learning_rate: float,
        __condition: int,
        __expected_rows: NDArray[Any] | None,
    ) -> None: ...
    def split_results(
        self, __found: NDArray[np.bool_]
    ) -> list[tuple[NDArray[Any], NDArray[np.bool_]]]: ...

class Scan:
    def __init__(self, __prefix: Bytes | TableInfo, __includes_values: bool) -> None: ...
    def is_done(self) -> bool: ...
    def read_entries(
        self, __connection: Connection, __timeout: float | None
    ) -> tuple[int, list[tuple[bytes, bytes]]]: ...
    def read_rows(
        self, __connection: Connection, __timeout: float | None, __info: TableInfo
    ) -> tuple[int, bytearray, bytearray]: ...

class RowStream:
    def __init__(
        self,
        __connection: Connection,
        __info: TableInfo,
        __cluster_id: bytes,
        __since: bytes,
        __until: bytes | None,
    ) -> None: ...
    def is_done(self) -> bool: ...
    def count_accumulators(self) -> int: ...
    def read_rows(
        self, __timeout: float | None
    ) -> tuple[int, bytes, bytearray, bytearray, bytearray, bytearray, bytearray]: ...

def take_cut(__connection: Connection, __timeout: float | None) -> tuple[int, str, bytes]: ...

class ImportOptions:
    def __init__(
        self,
        __table: str,
        __creates_version: bool,
        __job_name: str,
        __should_restart: bool,
        __should_resume: bool,
        __should_overwrite: bool,
        __max_rate: float,
        __has_initializer: bool,
        __has_optimizer: bool,
        __has_time_to_live: bool,
        __start_version: int,
    ) -> None: ...

class BackupControl:
    def is_ready(self) -> bool: ...
    def request_cut(self) -> None: ...
    def cancel(self) -> None: ...

class Part:
    def __init__(self, __index: int, __count: int) -> None: ...

class DumpOptions:
    def __init__(
        self,
        __path: object,
        __previous_path: object,
        __tables: list[str],
        __part: Part,
        __should_overwrite: bool,
        __should_resume: bool,
        __max_rate: float,
    ) -> None: ...

class RestoreOptions:
    def __init__(
        self,
        __paths: list[object],
        __tables: list[str],
        __part: Part,
        __should_merge: bool,
        __should_restart: bool,
        __should_resume: bool,
        __should_overwrite: bool,
        __max_rate: float,
    ) -> None: ...

def run_dump(
    __connection: Connection,
    __options: DumpOptions,
    __control: BackupControl,
    __on_notice: object,
    __on_cut: object,
) -> tuple[int, int, int]: ...
def run_restore(
    __connection: Connection,
    __options: RestoreOptions,
    __control: BackupControl,
    __on_notice: object,
) -> tuple[int, bool]: ...
def create_version(__connection: Connection, __schema: TableInfo) -> TableInfo: ...
def publish(
    __connection: Connection, __versions: list[TableInfo], __expected: list[TableInfo] | None
) -> None: ...
def open_tables(__connection: Connection, __names: list[str]) -> list[TableInfo]: ...
def list_versions(__connection: Connection, __name: str) -> list[TableInfo]: ...
def drop_version(__connection: Connection, __version: TableInfo) -> None: ...
def warm_version(__connection: Connection, __version: TableInfo, __rate: float | None) -> int: ...
def read_catalog_version(__connection: Connection, __table: str) -> int: ...
def import_batches(
    __connection: Connection,
    __schema: TableInfo,
    __reader: object,
    __options: ImportOptions,
    __on_notice: object,
) -> tuple[TableInfo, list[bytes]]: ...
