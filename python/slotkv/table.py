"""Tables: NumPy rows that are addressed by integer IDs."""

from collections.abc import AsyncIterator, Iterator
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from slotkv import _arrays, _native
from slotkv._requests import ROW_KEY_BYTES, Request, TimeToLive, check_status, convert_time_to_live
from slotkv._session import Session, iterate_in_thread

RowsAndMask = tuple[NDArray[Any], NDArray[np.bool_]]
IdsAndRows = tuple[NDArray[np.int64], NDArray[Any]]


class _TableBase:
    # An asynchronous call may outlive its task, and other tasks run meanwhile, so it never shares
    # memory with the caller.
    _is_async: bool

    def __init__(self, session: Session, name: str, dtype: str, dimension: int, table_id: int):
        self._session = session
        self._info = _native.TableInfo(name, dtype, dimension, table_id)
        self._dtype: np.dtype[Any] = np.dtype(dtype)
        self._dimension = dimension

    def __reduce__(self) -> tuple[Any, ...]:
        info = self._info
        return type(self), (self._session, info.name, info.dtype, info.dimension, info.table_id)

    def __repr__(self) -> str:
        return f"<slotkv.{type(self).__name__} {self.name!r} {self.dtype}[{self.dimension}]>"

    @property
    def name(self) -> str:
        return self._info.name

    @property
    def dtype(self) -> np.dtype[Any]:
        return self._dtype

    @property
    def dimension(self) -> int:
        return self._dimension

    def _prepare_get(self, ids: ArrayLike, out: NDArray[Any] | None) -> Request[RowsAndMask]:
        id_array = _arrays.convert_ids(ids, self._is_async)
        shape = (*id_array.shape, self._dimension)
        if out is not None:
            _arrays.check_output(out, self._dtype, shape)
        if (
            out is None
            or self._is_async
            or not out.flags.c_contiguous
            or np.may_share_memory(out, id_array)
        ):
            rows = np.empty(shape, self._dtype)
        else:
            rows = out
        call = _native.RowCall(self._info, id_array, rows, False, 0)

        def build_result() -> RowsAndMask:
            found = np.logical_not(np.frombuffer(call.get_statuses(), np.uint8))  # Status.OK is 0.
            if out is not None and out is not rows:
                out[...] = rows
            return rows if out is None else out, found.reshape(id_array.shape)

        return Request(call, build_result)

    def _prepare_put(self, ids: ArrayLike, rows: ArrayLike, ttl: TimeToLive) -> Request[None]:
        id_array = _arrays.convert_ids(ids, self._is_async)
        shape = (*id_array.shape, self._dimension)
        row_array = _arrays.convert_rows(rows, self._dtype, shape, self._is_async)
        call = _native.RowCall(self._info, id_array, row_array, True, convert_time_to_live(ttl))
        return Request(call, lambda: None)

    def _prepare_delete(self, ids: ArrayLike) -> Request[None]:
        id_array = _arrays.convert_ids(ids, self._is_async)
        return Request(_native.RowCall(self._info, id_array, None, True, 0), lambda: None)

    def _scan_rows(self, timeout: float | None) -> Iterator[IdsAndRows]:
        scan = _native.Scan(self._info.key_prefix, ROW_KEY_BYTES, True)
        while not scan.is_done():
            status, ids, rows = scan.read_rows(self._session.get_connection(), timeout, self._info)
            check_status(status)
            if ids:
                row_array = np.frombuffer(rows, self._dtype).reshape(-1, self._dimension)
                yield np.frombuffer(ids, np.int64), row_array


class Table(_TableBase):
    """A table of a Client. It is thread-safe, can be pickled, and works after a fork.

    `ids` are integers from -2**63 to 2**64 - 1, taken modulo 2**64, in an array or list of any
    shape. Each row is linearizable; a call is not atomic. `timeout`, in seconds, applies to each
    batch of up to 16,384 rows and 8 MiB.
    """

    _is_async = False

    def get_rows(
        self, ids: ArrayLike, *, out: NDArray[Any] | None = None, timeout: float | None = None
    ) -> RowsAndMask:
        """Returns the rows, of shape (*ids.shape, dimension), and a mask of those that exist.

        An absent row is zeros. If `out` is given, it receives the rows and is returned.
        """
        return self._session.execute(self._prepare_get(ids, out), timeout)

    def put_rows(
        self,
        ids: ArrayLike,
        rows: ArrayLike,
        *,
        ttl: TimeToLive = None,
        timeout: float | None = None,
    ) -> None:
        """Durably writes `rows`, which expire after `ttl` seconds. Of equal IDs, the last wins."""
        self._session.execute(self._prepare_put(ids, rows, ttl), timeout)

    def delete_rows(self, ids: ArrayLike, *, timeout: float | None = None) -> None:
        """Deletes the rows, whether or not they exist."""
        self._session.execute(self._prepare_delete(ids), timeout)

    def scan_rows(self, *, timeout: float | None = None) -> Iterator[IdsAndRows]:
        """Yields all rows as batches of (ids, rows), with the guarantees of Client.scan()."""
        return self._scan_rows(timeout)


class AsyncTable(_TableBase):
    """A table of an AsyncClient. Its methods are those of Table, as coroutines."""

    _is_async = True

    async def get_rows(
        self, ids: ArrayLike, *, out: NDArray[Any] | None = None, timeout: float | None = None
    ) -> RowsAndMask:
        return await self._session.execute_async(self._prepare_get(ids, out), timeout)

    async def put_rows(
        self,
        ids: ArrayLike,
        rows: ArrayLike,
        *,
        ttl: TimeToLive = None,
        timeout: float | None = None,
    ) -> None:
        await self._session.execute_async(self._prepare_put(ids, rows, ttl), timeout)

    async def delete_rows(self, ids: ArrayLike, *, timeout: float | None = None) -> None:
        await self._session.execute_async(self._prepare_delete(ids), timeout)

    def scan_rows(self, *, timeout: float | None = None) -> AsyncIterator[IdsAndRows]:
        return iterate_in_thread(self._scan_rows(timeout))
