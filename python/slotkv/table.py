"""Tables: NumPy rows that are addressed by IDs."""

import datetime
from collections.abc import AsyncIterator, Generator, Iterable, Iterator
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from slotkv import _arrays, _native, changes, training
from slotkv._arrays import Ids
from slotkv._dtypes import get_dtype
from slotkv._iterators import CheckedAsyncIterator, CheckedIterator
from slotkv._requests import (
    Request,
    TimeToLive,
    check_status,
    convert_condition,
    convert_time_to_live,
)
from slotkv._session import AsyncResult, Session, defer_errors, iterate_in_thread

RowsAndMask = tuple[NDArray[Any], NDArray[np.bool_]]
OptionalMask = NDArray[np.bool_] | None
IdsAndRows = tuple[NDArray[Any], NDArray[Any]]
_NativeRequest = tuple[_native.TableInfo, NDArray[Any], NDArray[Any] | np.dtype[Any] | None, bytes]

# The values of client::RowCall::Type in C++.
_GET, _PUT, _DELETE, _ADD, _APPLY_GRADIENTS = range(5)
_ARRAY_TYPE = np.ndarray
_INT64 = np.dtype(np.int64)


def _get_found_mask(call: _native.RowCall) -> NDArray[np.bool_]:
    found: NDArray[np.bool_] = np.logical_not(np.frombuffer(call.get_statuses(), np.uint8))
    return found  # Status.OK is 0.


def get_info_fields(info: _native.TableInfo) -> tuple[Any, ...]:
    """Returns the arguments that construct `info`."""
    return info.name, info.dtype, info.dimension, info.table_id, info.options


def _get_operand_name(learning_rate: float | None) -> str:
    return "deltas" if learning_rate is None else "gradients"


def _create_update_call(
    requests: list[_NativeRequest], has_one_deadline: bool, learning_rate: float | None
) -> _native.RowCall:
    """`learning_rate` is None for an addition."""
    call_type = _ADD if learning_rate is None else _APPLY_GRADIENTS
    return _native.RowCall(requests, call_type, has_one_deadline, 0, learning_rate or 0.0, 0, None)


class _TableBase:
    # An asynchronous call may outlive its task, and other tasks run meanwhile, so it never shares
    # memory with the caller.
    _is_async: bool

    def __init__(self, session: Session, *info_fields: Any):
        self._session = session
        self._cluster_id = session.cluster_id
        self._info = _native.TableInfo(*info_fields)
        self._dtype: np.dtype[Any] = get_dtype(self._info.dtype)
        self._operand_dtype: np.dtype[Any] = get_dtype(self._info.operand_dtype)
        self._dimension = self._info.dimension
        id_bytes = self._info.options[3]
        self._id_dtype: np.dtype[Any] = _INT64 if id_bytes == 8 else _arrays.WIDE_ID_DTYPE
        self._convert_ids = _arrays.ID_CONVERTERS[id_bytes]

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self._session, *get_info_fields(self._info))

    def __repr__(self) -> str:
        return f"<slotkv.{type(self).__name__} {self.name!r} {self._info.dtype}[{self.dimension}]>"

    @property
    def name(self) -> str:
        return self._info.name

    @property
    def version(self) -> int:
        """A handle keeps its version, which f"{name}@{version}" names."""
        return self._info.table_id

    @property
    def dtype(self) -> np.dtype[Any]:
        return self._dtype

    @property
    def dimension(self) -> int:
        return self._dimension

    @property
    def id_bytes(self) -> int:
        return self._id_dtype.itemsize

    @property
    def initializer(self) -> training.Initializer:
        return training.decode_initializer(self._info.options)

    @property
    def optimizer(self) -> training.Optimizer:
        return training.decode_optimizer(self._info.options)

    @property
    def ttl(self) -> datetime.timedelta | None:
        return datetime.timedelta(milliseconds=self._info.options[2]) or None

    def _prepare_get(self, ids: Ids, out: Any) -> Request[RowsAndMask]:
        id_array = self._convert_ids(ids)
        shape = (*id_array.shape, self._dimension)
        result = out
        if out is not None:
            out = _arrays.convert_output(out, self._dtype, shape)
        output: NDArray[Any] | np.dtype[Any] = self._dtype
        if out is not None and not self._is_async and out.flags.c_contiguous:
            output = out
        request = (self._info, id_array, output, self._cluster_id)
        call = _native.RowCall([request], _GET, False, 0, 0.0, 0, None)

        def build_result() -> RowsAndMask:
            [(rows, found)] = call.split_results(_get_found_mask(call))
            if out is not None and out is not rows:
                out[...] = rows
            return rows if result is None else result, found

        return Request(call, build_result)

    def _convert_write(
        self, ids: Ids, rows: ArrayLike, should_copy: bool, parameter: str
    ) -> _NativeRequest:
        """`parameter` is "rows", "deltas" or "gradients"."""
        id_array = self._convert_ids(ids, should_copy)
        shape = (*id_array.shape, self._dimension)
        dtype = self._dtype if parameter == "rows" else self._operand_dtype
        should_copy = should_copy or self._is_async
        row_array = _arrays.convert_rows(rows, dtype, shape, should_copy, parameter)
        return self._info, id_array, row_array, self._cluster_id

    def _prepare_write(
        self,
        request: _NativeRequest,
        call_type: int,
        ttl: TimeToLive,
        condition: int,
        if_equal: ArrayLike | None,
    ) -> Request[OptionalMask]:
        ids = request[1]
        id_shape = ids.shape
        if condition and np.unique(ids).size < ids.size:
            raise ValueError("a call with a condition must not repeat an ID")
        expected = None
        if if_equal is not None:
            shape = (*id_shape, self._dimension)
            expected = _arrays.convert_rows(if_equal, self._dtype, shape, True, "if_equal")
        ttl_ms = convert_time_to_live(ttl)
        call = _native.RowCall([request], call_type, False, ttl_ms, 0.0, condition, expected)
        return Request(call, lambda: _get_found_mask(call).reshape(id_shape) if condition else None)

    def _prepare_put(
        self,
        ids: Ids,
        rows: ArrayLike,
        ttl: TimeToLive,
        if_absent: bool,
        if_present: bool,
        if_equal: ArrayLike | None,
    ) -> Request[OptionalMask]:
        condition = convert_condition(if_absent, if_present, if_equal)
        request = self._convert_write(ids, rows, if_equal is not None, "rows")
        return self._prepare_write(request, _PUT, ttl, condition, if_equal)

    def _prepare_delete(self, ids: Ids, if_equal: ArrayLike | None) -> Request[OptionalMask]:
        condition = convert_condition(False, False, if_equal)
        request = (self._info, self._convert_ids(ids, bool(condition)), None, self._cluster_id)
        return self._prepare_write(request, _DELETE, None, condition, if_equal)

    def _prepare_update(
        self, ids: Ids, operands: ArrayLike, learning_rate: float | None
    ) -> Request[None]:
        request = self._convert_write(ids, operands, False, _get_operand_name(learning_rate))
        return Request(_create_update_call([request], False, learning_rate), lambda: None)

    def _scan_rows(self, timeout: float | None) -> Generator[IdsAndRows, None, None]:
        scan = _native.Scan(self._info, True)
        while not scan.is_done():
            connection, remaining = self._session.wait_for_connection(timeout)
            status, ids, rows = scan.read_rows(connection, remaining, self._info)
            check_status(status)
            if ids:
                row_array = np.frombuffer(rows, self._dtype).reshape(-1, self._dimension)
                yield np.frombuffer(ids, self._id_dtype), row_array

    def _read_changes(
        self, since: bytes, until: bytes | None, timeout: float | None
    ) -> Generator[changes.Changes, None, None]:
        return changes.read_changes(
            self._session, self._info, self._id_dtype, self._cluster_id, since, until, timeout
        )


class Table(_TableBase):
    """A table of a Client. It is thread-safe, can be pickled, and works after a fork.

    `ids` are integers from -2**63 to 2**64 - 1, taken modulo 2**64, in an array or list of any
    shape. With an `id_bytes` of 16, they are bytes or UUIDs. Each row is linearizable; a call is
    not atomic. `timeout`, in seconds, applies to each batch of up to 16,384 rows and 8 MiB.
    """

    _is_async = False

    def get_rows(
        self, ids: Ids, *, out: Any = None, timeout: float | None = None
    ) -> RowsAndMask:
        """Returns the rows, of shape (*ids.shape, dimension), and a mask of those that exist.

        An absent row has its initial value. `out`, an array or tensor, receives the rows.
        """
        return self._session.execute(self._prepare_get(ids, out), timeout)

    def put_rows(
        self,
        ids: Ids,
        rows: ArrayLike,
        *,
        ttl: TimeToLive = None,
        if_absent: bool = False,
        if_present: bool = False,
        if_equal: ArrayLike | None = None,
        timeout: float | None = None,
    ) -> OptionalMask:
        """Durably writes `rows`, and resets their optimizer state. Of equal IDs, the last wins.

        They expire after `ttl` seconds, or else the table's. With a condition, the IDs must
        differ, and the result is a mask of the written rows.
        """
        request = self._prepare_put(ids, rows, ttl, if_absent, if_present, if_equal)
        return self._session.execute(request, timeout)

    def add_rows(
        self, ids: Ids, deltas: ArrayLike, *, timeout: float | None = None
    ) -> None:
        """Atomically adds each delta to its row, exactly once. Deltas of equal IDs are summed."""
        request = self._prepare_update(ids, deltas, None)
        self._session.execute(request, timeout)

    def apply_gradients(
        self,
        ids: Ids,
        gradients: ArrayLike,
        learning_rate: float,
        *,
        timeout: float | None = None,
    ) -> None:
        """Like add_rows(), but each row takes one step of the table's optimizer."""
        request = self._prepare_update(ids, gradients, float(learning_rate))
        self._session.execute(request, timeout)

    def delete_rows(
        self, ids: Ids, *, if_equal: ArrayLike | None = None, timeout: float | None = None
    ) -> OptionalMask:
        """Deletes the rows, if they exist. With `if_equal`, returns a mask of the deleted ones."""
        request = self._prepare_delete(ids, if_equal)
        return self._session.execute(request, timeout)

    def scan_rows(self, *, timeout: float | None = None) -> Iterator[IdsAndRows]:
        """Yields all rows as batches of (ids, rows), with the guarantees of Client.scan()."""
        return CheckedIterator(self._scan_rows(timeout))

    def read_changes(
        self, since: bytes, until: bytes | None = None, *, timeout: float | None = None
    ) -> Iterator[changes.Changes]:
        """Yields the changes after the cursor `since`, through `until` or else the present.

        A cursor is from Client.take_cut() or Changes.cursor. A batch may be empty. It raises
        CursorExpiredError if the nodes no longer have some of the changes, or if `since` is the
        Changes.cursor of another version or table.
        """
        return CheckedIterator(self._read_changes(since, until, timeout))


class AsyncTable(_TableBase):
    """A table of an AsyncClient. Its methods are those of Table, as coroutines."""

    _is_async = True

    @defer_errors
    def get_rows(
        self, ids: Ids, *, out: Any = None, timeout: float | None = None
    ) -> AsyncResult[RowsAndMask]:
        return self._session.execute_async(self._prepare_get(ids, out), timeout)

    @defer_errors
    def put_rows(
        self,
        ids: Ids,
        rows: ArrayLike,
        *,
        ttl: TimeToLive = None,
        if_absent: bool = False,
        if_present: bool = False,
        if_equal: ArrayLike | None = None,
        timeout: float | None = None,
    ) -> AsyncResult[OptionalMask]:
        request = self._prepare_put(ids, rows, ttl, if_absent, if_present, if_equal)
        return self._session.execute_async(request, timeout)

    @defer_errors
    def add_rows(
        self, ids: Ids, deltas: ArrayLike, *, timeout: float | None = None
    ) -> AsyncResult[None]:
        request = self._prepare_update(ids, deltas, None)
        return self._session.execute_async(request, timeout)

    @defer_errors
    def apply_gradients(
        self,
        ids: Ids,
        gradients: ArrayLike,
        learning_rate: float,
        *,
        timeout: float | None = None,
    ) -> AsyncResult[None]:
        request = self._prepare_update(ids, gradients, float(learning_rate))
        return self._session.execute_async(request, timeout)

    @defer_errors
    def delete_rows(
        self, ids: Ids, *, if_equal: ArrayLike | None = None, timeout: float | None = None
    ) -> AsyncResult[OptionalMask]:
        request = self._prepare_delete(ids, if_equal)
        return self._session.execute_async(request, timeout)

    def scan_rows(self, *, timeout: float | None = None) -> AsyncIterator[IdsAndRows]:
        batches = self._scan_rows(timeout)
        return CheckedAsyncIterator(iterate_in_thread(batches, self._session, timeout))

    def read_changes(
        self, since: bytes, until: bytes | None = None, *, timeout: float | None = None
    ) -> AsyncIterator[changes.Changes]:
        batches = self._read_changes(since, until, timeout)
        return CheckedAsyncIterator(iterate_in_thread(batches, self._session, timeout))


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
    table_class: type[_TableBase], requests: Iterable[tuple[_TableBase, Ids]]
) -> Request[list[RowsAndMask]]:
    converted: list[_NativeRequest] = []
    is_lazy = _is_lazy(requests)
    for request in requests:
        try:
            table, ids = request
            if not isinstance(table, table_class):
                raise TypeError
            should_copy = is_lazy or type(request) is not tuple
            # For the usual array, the call would cost more than the conversion.
            if type(ids) is not _ARRAY_TYPE or ids.dtype is not table._id_dtype or should_copy:
                ids = table._convert_ids(ids, should_copy)
            converted.append((table._info, ids, table._dtype, table._cluster_id))
        except (TypeError, ValueError) as error:
            raise _locate_error(error, len(converted), request, table_class, ["ids"]) from None
    call = _native.RowCall(converted, _GET, True, 0, 0.0, 0, None)
    return Request(
        call, lambda: call.split_results(_get_found_mask(call)), partial(_describe_row, converted)
    )


def _convert_writes(
    table_class: type[_TableBase],
    requests: Iterable[tuple[_TableBase, Ids, ArrayLike]],
    parameter: str,
) -> list[_NativeRequest]:
    converted: list[_NativeRequest] = []
    is_lazy = _is_lazy(requests)
    for request in requests:
        try:
            table, ids, rows = request
            if not isinstance(table, table_class):
                raise TypeError
            should_copy = is_lazy or _is_lazy(request) or not isinstance(rows, np.ndarray)
            converted.append(table._convert_write(ids, rows, should_copy, parameter))
        except (TypeError, ValueError) as error:
            fields = ["ids", parameter]
            raise _locate_error(error, len(converted), request, table_class, fields) from None
    return converted


def prepare_update(
    table_class: type[_TableBase],
    requests: Iterable[tuple[_TableBase, Ids, ArrayLike]],
    learning_rate: float | None,
) -> Request[None]:
    converted = _convert_writes(table_class, requests, _get_operand_name(learning_rate))
    call = _create_update_call(converted, True, learning_rate)
    return Request(call, lambda: None, partial(_describe_row, converted))


def prepare_put_rows(
    table_class: type[_TableBase],
    requests: Iterable[tuple[_TableBase, Ids, ArrayLike]],
    ttl: TimeToLive,
) -> Request[None]:
    converted = _convert_writes(table_class, requests, "rows")
    call = _native.RowCall(converted, _PUT, True, convert_time_to_live(ttl), 0.0, 0, None)
    return Request(call, lambda: None, partial(_describe_row, converted))
