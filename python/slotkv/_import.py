"""Feeds the batches of Client.import_batches() to the native import."""

import dataclasses
import logging
import math
import operator
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from slotkv import _arrays, _native
from slotkv._dtypes import get_dtype, get_dtype_name
from slotkv._requests import TimeToLive
from slotkv._session import Session
from slotkv.errors import ImportFailedError
from slotkv.readers import FileBatches
from slotkv.training import Initializer, Optimizer, encode_options

_CHUNK_BYTES = 2**20
_PUBLISHED_ROLE = 0
_UNSPECIFIED: Any = object()  # Unlike None, it accepts the option of an existing table.
_LOGGER = logging.getLogger("slotkv")
# The native messages are also those of the command line.
_TRANSLATIONS = {
    "--restart": "restart=True",
    "--resume": "resume=True",
    "--overwrite": "overwrite=True",
    "--merge": "merge=True",
    "--table ": "tables=",
    "--job ": "job=",
    "the command": "the call",
}


def translate_message(message: str) -> str:
    for flag, keyword in _TRANSLATIONS.items():
        message = message.replace(flag, keyword)
    return message


def convert_max_rate(max_rate: float | None) -> float:
    if max_rate is not None and not max_rate >= 1:
        raise ValueError(f"max_rate is {max_rate}; it must be at least 1")
    return max_rate or math.inf


@dataclasses.dataclass
class Import:
    name: str
    batches: Iterable[Any]
    new_version: bool = False
    first_id: int = 0
    job: str = ""
    restart: bool = False
    resume: bool = False
    overwrite: bool = False
    max_rate: float | None = None
    initializer: Initializer = _UNSPECIFIED
    optimizer: Optimizer = _UNSPECIFIED
    ttl: TimeToLive = _UNSPECIFIED
    id_bytes: int | None = None  # By default, that of the first ID.

    def __post_init__(self) -> None:
        if self.restart and self.resume:
            raise ValueError("at most one of restart and resume may be given")
        self._max_rate = convert_max_rate(self.max_rate)
        if hasattr(self.batches, "shape"):
            raise TypeError("batches must be an iterable of batches; for one array, pass [rows]")
        self._first_id = np.uint64(int(_arrays.convert_ids(operator.index(self.first_id))) % 2**64)
        table_options = (self.initializer, self.optimizer, self.ttl)
        self._is_specified = [option is not _UNSPECIFIED for option in table_options]
        self._table_options: list[Any] = [
            None if option is _UNSPECIFIED else option for option in table_options
        ]
        self._should_infer_id_bytes = self.id_bytes is None
        self._schema: _native.TableInfo | None = None
        self._chunks: Iterator[tuple[bytes, bytes]] = iter(())
        self._first_chunk: tuple[bytes, bytes] | None = None
        self._is_cancelled = False
        self._is_reading = False

    def run(self, session: Session) -> _native.TableInfo:
        connection = session.get_connection()
        # The first batch may take so long that a later run of this import finishes meanwhile.
        start_version = _native.read_catalog_version(connection, self.name)
        self._start_reading()
        if self._schema is None:
            return self._find_existing_table(connection)
        has_initializer, has_optimizer, has_ttl = self._is_specified
        options = _native.ImportOptions(
            self.name, self.new_version, self.job, self.restart, self.resume, self.overwrite,
            self._max_rate, has_initializer, has_optimizer, has_ttl, start_version
        )
        try:
            info, job_names = _native.import_batches(
                connection, self._schema, self, options, _LOGGER.warning
            )
        except RuntimeError as error:
            if self._is_reading:  # The error is from `batches`.
                raise
            raise ImportFailedError(translate_message(str(error))) from None
        for job_name in job_names:
            _LOGGER.warning("Table %s stays hidden until the import with %s has finished.",
                            self.name, job_name.decode(errors="replace"))
        return info

    def cancel(self) -> None:
        self._is_cancelled = True

    def read_batch(self) -> tuple[bytes, bytes]:
        """Returns the next IDs and rows for the native module. They are empty only at the end."""
        self._is_reading = True
        chunk = self._first_chunk or next(self._chunks, None)
        self._first_chunk, self._is_reading = None, False
        if self._is_cancelled:
            raise ImportFailedError("the import was cancelled")
        return chunk or (b"", b"")

    def rewind(self) -> bool:
        # Any other iterable may wrap an iterator, and so continue where it has stopped.
        if type(self.batches) not in (list, tuple, FileBatches):
            return False
        self._start_reading()
        return True

    def _find_existing_table(self, connection: _native.Connection) -> _native.TableInfo:
        """For an input without batches. Unlike an exhausted iterator, a file can be empty."""
        name, _, version = self.name.partition("@")
        if isinstance(self.batches, FileBatches) and not self.new_version:
            for info in _native.list_versions(connection, name):
                if (str(info.table_id) == version) if version else info.role == _PUBLISHED_ROLE:
                    return info
        raise ValueError("batches is empty, so the table has no dtype and no dimension")

    def _start_reading(self) -> None:
        self._chunks = self._iterate_chunks()
        self._first_chunk = next(self._chunks, None)

    def _iterate_chunks(self) -> Iterator[tuple[bytes, bytes]]:
        row_count = 0
        for index, batch in enumerate(self.batches):
            try:
                ids, rows = self._convert_batch(batch, row_count)
            except (TypeError, ValueError) as error:
                error.args = (f"batches[{index}]: {error}",)
                raise
            row_count += len(rows)
            chunk_size = _CHUNK_BYTES // (rows[:1].nbytes + ids.itemsize) + 1
            for start in range(0, len(rows), chunk_size):
                chunk = slice(start, start + chunk_size)
                yield ids[chunk].tobytes(), rows[chunk].tobytes()

    def _convert_batch(self, batch: Any, first_row: int) -> tuple[NDArray[Any], NDArray[Any]]:
        ids, rows = batch if isinstance(batch, (tuple, list)) and len(batch) == 2 else (None, batch)
        rows = _arrays.read_typed_rows(rows)
        if rows.ndim != 2:
            raise ValueError(f"rows has shape {rows.shape}; expected (row_count, dimension)")
        if ids is None:
            ids = np.arange(first_row, first_row + len(rows), dtype=np.uint64) + self._first_id
        if self.id_bytes is None or (self._should_infer_id_bytes and first_row == 0):
            ids, self.id_bytes = _arrays.infer_id_bytes(ids)
        if self._schema is None or self._schema.options[3] != self.id_bytes:
            initializer, optimizer, ttl = self._table_options
            options = encode_options(initializer, optimizer, ttl, self.id_bytes)
            self._schema = _native.TableInfo(
                self.name, get_dtype_name(rows.dtype), rows.shape[1], 0, options
            )
        ids = _arrays.ID_CONVERTERS[self.id_bytes](ids)
        shape = (*ids.shape, self._schema.dimension)
        return ids, _arrays.convert_rows(rows, get_dtype(self._schema.dtype), shape, False)
