"""Dumps of one point in time, and their restores. See docs/bulk-data.md.

Each function takes a Client or an AsyncClient, and uses connections of its own. They block, so call
them through asyncio.to_thread() in a coroutine.
"""

import concurrent.futures
import contextlib
import logging
import operator
import os
import threading
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from slotkv import _native
from slotkv._client_base import ClientBase
from slotkv._import import convert_max_rate, translate_message
from slotkv.errors import BackupFailedError

Path = str | os.PathLike[str]

_LOGGER = logging.getLogger("slotkv")


class DumpResult(NamedTuple):
    """Part 0 has the sums of all parts."""

    record_count: int
    byte_count: int
    new_base_count: int  # The slots that an increment has had to read whole.


class RestoreResult(NamedTuple):
    record_count: int
    is_complete: bool  # False while other parts are unfinished.


class PendingDump:
    """A dump that reads the cluster in a background thread, and whose cut the caller times.

    As a context manager, it waits for the dump at the end of the block. It cancels the dump
    instead if the block raises an exception or has not called take_cut(). The dump belongs to the
    process that has started it: in a forked child, cancel() and the end of the block do nothing.
    """

    def __init__(self, connection: _native.Connection, options: _native.DumpOptions) -> None:
        self._control = _native.BackupControl()
        self._is_cut_requested = False
        self._process_id = os.getpid()
        self._cut: concurrent.futures.Future[bytes] = concurrent.futures.Future()
        self._result: concurrent.futures.Future[DumpResult] = concurrent.futures.Future()
        # The thread has no reference to `self`, so dropping the last one cancels an uncut dump.
        threading.Thread(
            target=_run_pending_dump, name="slotkv-dump", daemon=True,
            args=(connection, options, self._control, self._cut, self._result),
        ).start()

    def __del__(self) -> None:
        if not self._is_cut_requested:
            self._control.cancel()

    def __enter__(self) -> "PendingDump":
        return self

    def __exit__(self, exception_type: object, *exception_info: object) -> None:
        try:
            if exception_type is None and self._is_cut_requested and self._is_in_own_process():
                self.wait()
        finally:
            self.cancel()

    def is_ready(self) -> bool:
        """Returns whether take_cut() would wait only for the cut. Raises the dump's error."""
        self._check_process()
        if self._result.done():
            self._result.result()
        return self._control.is_ready()

    def take_cut(self) -> bytes:
        """Fixes the dump's point in time within this call, and returns it as a stream cursor."""
        self._check_process()
        self._is_cut_requested = True
        self._control.request_cut()
        return self._cut.result()

    def wait(self) -> DumpResult:
        """Returns once the files are complete and durable. Takes the cut if it is still missing."""
        self.take_cut()
        return self._result.result()

    def cancel(self) -> None:
        """Stops the dump unless it has finished. `resume=True` can continue it."""
        if self._is_in_own_process():
            self._control.cancel()
            self._result.exception()

    def _is_in_own_process(self) -> bool:
        return os.getpid() == self._process_id

    def _check_process(self) -> None:
        if not self._is_in_own_process():
            raise BackupFailedError(
                f"the dump runs in process {self._process_id}, not in its child {os.getpid()}")


def dump(
    client: ClientBase,
    path: Path,
    *,
    since: Path | None = None,
    tables: Iterable[str] | None = None,
    part: tuple[int, int] = (0, 1),
    overwrite: bool = False,
    resume: bool = False,
    max_rate: float | None = None,
) -> DumpResult:
    """Like `slotkv dump`. `part` is (index, count)."""
    options = _native.DumpOptions(path, since, _convert_tables(tables), _convert_part(*part),
                                  overwrite, resume, convert_max_rate(max_rate))
    connection = client._session.get_connection()
    with _translate_errors():
        control = _native.BackupControl()
        return DumpResult(*_native.run_dump(connection, options, control, _log_notice, None))


def start_dump(
    client: ClientBase,
    path: Path,
    *,
    since: Path | None = None,
    tables: Iterable[str] | None = None,
    part_count: int = 1,
    overwrite: bool = False,
    resume: bool = False,
    max_rate: float | None = None,
) -> PendingDump:
    """Starts part 0 of a dump. Run any other parts with dump() or `slotkv dump`."""
    # The caller may change its working directory while the dump runs.
    options = _native.DumpOptions(
        _make_absolute(path), None if since is None else _make_absolute(since),
        _convert_tables(tables), _convert_part(0, part_count), overwrite, resume,
        convert_max_rate(max_rate)
    )
    return PendingDump(client._session.get_connection(), options)


def restore(
    client: ClientBase,
    path: Path,
    *increments: Path,
    tables: Iterable[str] | None = None,
    part: tuple[int, int] = (0, 1),
    merge: bool = False,
    restart: bool = False,
    resume: bool = False,
    overwrite: bool = False,
    max_rate: float | None = None,
) -> RestoreResult:
    """Like `slotkv restore`. `part` is (index, count)."""
    if restart and resume:
        raise ValueError("at most one of restart and resume may be given")
    options = _native.RestoreOptions(
        [path, *increments], _convert_tables(tables), _convert_part(*part), merge, restart, resume,
        overwrite, convert_max_rate(max_rate)
    )
    connection = client._session.get_connection()
    with _translate_errors():
        control = _native.BackupControl()
        return RestoreResult(*_native.run_restore(connection, options, control, _log_notice))


def _run_pending_dump(
    connection: _native.Connection,
    options: _native.DumpOptions,
    control: _native.BackupControl,
    cut: concurrent.futures.Future[bytes],
    result: concurrent.futures.Future[DumpResult],
) -> None:
    try:
        with _translate_errors():
            fields = _native.run_dump(connection, options, control, _log_notice, cut.set_result)
        result.set_result(DumpResult(*fields))
    except Exception as error:
        result.set_exception(error)
        if not cut.done():
            cut.set_exception(error)


def _make_absolute(path: Path) -> str:
    name = os.fsdecode(path)
    return name if os.path.isabs(name) else os.path.join(os.getcwd(), name)


def _convert_tables(tables: Iterable[str] | None) -> list[str]:
    if isinstance(tables, (str, bytes)):
        raise TypeError("tables must be an iterable of names; for one table, pass [name]")
    names = [] if tables is None else list(tables)
    if tables is not None and not names:
        raise ValueError("tables is empty; pass None to select everything")
    return names


def _convert_part(index: int, count: int) -> _native.Part:
    if not 0 <= operator.index(index) < operator.index(count) < 2**32:
        raise ValueError(f"part is ({index}, {count}); expected 0 <= index < count")
    return _native.Part(index, count)


def _log_notice(notice: bytes) -> None:
    _LOGGER.warning("%s", translate_message(os.fsdecode(notice)))


@contextlib.contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except RuntimeError as error:
        raise BackupFailedError(translate_message(str(error))) from None
