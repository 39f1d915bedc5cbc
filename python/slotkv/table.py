"""Tables: NumPy rows that are addressed by integer IDs."""

from collections.abc import AsyncIterator, Iterable, Iterator
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from slotkv import _arrays, _native
from slotkv._requests import Request, TimeToLive, check_status, convert_time_to_live
from slotkv._session import AsyncResult, Session, defer_errors, iterate_in_thread

RowsAndMask = tuple[NDArray[Any], NDArray[np.bool_]]
IdsAndRows = tuple[NDArray[np.int64], NDArray[Any]]
_NativeRequest = tuple[_native.TableInfo, NDArray[Any], NDArray[Any] | np.dtype[Any], bytes]

_GET, _PUT, _DELETE = range(3)  # The values of client::RowCall::Type in C++.


def _get_found_mask(call: _native.RowCall) -> NDArray[np.bool_]:
    found: NDArray[np.bool_] = np.logical_not(np.frombuffer(call.get_statuses(), np.uint8))
    return found  # Status.OK is 0.


class _TableBase:
    # An asynchronous call may outlive its task, and other tasks run meanwhile, so it never shares
    # memory with the caller.
    _is_async: bool

    def __init__(self, session: Session, name: str, dtype: str, dimension: int, table_id: int):
        self._session = session
        self._cluster_id = session.cluster_id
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
        id_array = _arrays.convert_ids(ids)
        shape = (*id_array.shape, self._dimension)
        if out is not None:
            _arrays.check_output(out, self._dtype, shape)
        output: NDArray[Any] | np.dtype[Any] = self._dtype
        if out is not None and not self._is_async and out.flags.c_contiguous:
            output = out
        call = _native.RowCall([(self._info, id_array, output, self._cluster_id)], _GET, False, 0)

        def build_result() -> RowsAndMask:
            [(rows, found)] = call.split_results(_get_found_mask(call))
            if out is not None and out is not rows:
                out[...] = rows
            return rows if out is None else out, found

        return Request(call, build_result)

    def _convert_put(self, ids: ArrayLike, rows: ArrayLike, should_copy: bool) -> _NativeRequest:
        id_array = _arrays.convert_ids(ids, should_copy)
        shape = (*id_array.shape, self._dimension)
        row_array = _arrays.convert_rows(rows, self._dtype, shape, should_copy or self._is_async)
        return self._info, id_array, row_array, self._cluster_id

    def _prepare_put(self, ids: ArrayLike, rows: ArrayLike, ttl: TimeToLive) -> Request[None]:
        request = self._convert_put(ids, rows, False)
        call = _native.RowCall([request], _PUT, False, convert_time_to_live(ttl))
        return Request(call, lambda: None)

    def _prepare_delete(self, ids: ArrayLike) -> Request[None]:
        request = (self._info, _arrays.convert_ids(ids), None, self._cluster_id)
        call = _native.RowCall([request], _DELETE, False, 0)
        return Request(call, lambda: None)

    def _scan_rows(self, timeout: float | None) -> Iterator[IdsAndRows]:
        scan = _native.Scan(self._info, True)
        while not scan.is_done():
            connection, remaining = self._session.wait_for_connection(timeout)
            status, ids, rows = scan.read_rows(connection, remaining, self._info)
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

    @defer_errors
    def get_rows(
        self, ids: ArrayLike, *, out: NDArray[Any] | None = None, timeout: float | None = None
    ) -> AsyncResult[RowsAndMask]:
        return self._session.execute_async(self._prepare_get(ids, out), timeout)

    @defer_errors
    def put_rows(
        self,
        ids: ArrayLike,
        rows: ArrayLike,
        *,
        ttl: TimeToLive = None,
        timeout: float | None = None,
    ) -> AsyncResult[None]:
        return self._session.execute_async(self._prepare_put(ids, rows, ttl), timeout)

    @defer_errors
    def delete_rows(self, ids: ArrayLike, *, timeout: float | None = None) -> AsyncResult[None]:
        return self._session.execute_async(self._prepare_delete(ids), timeout)

    def scan_rows(self, *, timeout: float | None = None) -> AsyncIterator[IdsAndRows]:
        return iterate_in_thread(self._scan_rows(timeout))


def _locate_error(
    error: Exception, index: int, request: Any, table_class: type[_TableBase], fields: list[str]
) -> Exception:
    """Returns the exception for the invalid `request`, which should be a table and `fields`."""
    is_sequence = isinstance(request, (tuple, list))
    if is_sequence and len(request) == 1 + len(fields) and isinstance(request[0], table_class):
        error.args = (f'requests[{index}], table "{request[0].name}": {error}',)
        return error
    actual = type(request).__name__
    if is_sequence:
        actual = f"({', '.join(type(field).__name__ for field in request[:8])})"
    expected = ", ".join([table_class.__name__, *fields])
    return TypeError(f"requests[{index}] must be a tuple ({expected}), not {actual}")


def _describe_row(requests: list[_NativeRequest], row_index: int) -> str:
    """`row_index` counts the rows of all requests."""
    for index, (info, ids, _, _) in enumerate(requests):
        if row_index < ids.size:
            break
        row_index -= ids.size
    return f'index {row_index} of requests[{index}], table "{info.name}"'


def _is_lazy(iterable: Iterable[Any]) -> bool:
    """Returns whether iterating can run the caller's code, which may refill an earlier array."""
    return type(iterable) is not tuple and type(iterable) is not list


def prepare_get_rows(
    table_class: type[_TableBase], requests: Iterable[tuple[_TableBase, ArrayLike]]
) -> Request[list[RowsAndMask]]:
    converted: list[_NativeRequest] = []
    is_lazy = _is_lazy(requests)
    for request in requests:
        try:
            table, ids = request
            if not isinstance(table, table_class):
                raise TypeError
            id_array = _arrays.convert_ids(ids, is_lazy or type(request) is not tuple)
            converted.append((table._info, id_array, table._dtype, table._cluster_id))
        except (TypeError, ValueError) as error:
            raise _locate_error(error, len(converted), request, table_class, ["ids"]) from None
    call = _native.RowCall(converted, _GET, True, 0)
    return Request(
        call, lambda: call.split_results(_get_found_mask(call)), partial(_describe_row, converted)
    )


def prepare_put_rows(
    table_class: type[_TableBase],
    requests: Iterable[tuple[_TableBase, ArrayLike, ArrayLike]],
    ttl: TimeToLive,
) -> Request[None]:
    converted: list[_NativeRequest] = []
    is_lazy = _is_lazy(requests)
    for request in requests:
        try:
            table, ids, rows = request
            if not isinstance(table, table_class):
                raise TypeError
            should_copy = is_lazy or _is_lazy(request) or not isinstance(rows, np.ndarray)
            converted.append(table._convert_put(ids, rows, should_copy))
        except (TypeError, ValueError) as error:
            fields = ["ids", "rows"]
            raise _locate_error(error, len(converted), request, table_class, fields) from None
    call = _native.RowCall(converted, _PUT, True, convert_time_to_live(ttl))
    return Request(call, lambda: None, partial(_describe_row, converted))
