"""Cuts, and the changes of a table."""

import dataclasses
from collections.abc import Generator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from slotkv import _native
from slotkv._dtypes import get_dtype
from slotkv._requests import check_status
from slotkv._session import Session
from slotkv.errors import Status, create_request_error


@dataclasses.dataclass(frozen=True, eq=False)
class Changes:
    """The last change of each row between two cursors. No ID occurs twice."""

    ids: NDArray[Any]
    """The rows that were written. The next three arrays have one element for each."""
    rows: NDArray[Any]
    optimizer_state: NDArray[np.float32]
    """The accumulators of each row: none, one, or one per element."""
    expiry_times_ms: NDArray[np.int64]
    """Unix times, or 0 for a row that does not expire."""
    deleted_ids: NDArray[Any]
    """The rows that were deleted, or have expired."""
    cursor: bytes = dataclasses.field(repr=False)
    """Store it once this batch is applied, and pass it as `since` to continue."""


def take_cut(session: Session, timeout: float | None) -> bytes:
    status, message, cut = _native.take_cut(*session.wait_for_connection(timeout))
    if status != Status.OK:
        raise create_request_error(status, f"No cut was taken: {message}")
    return cut


def read_changes(
    session: Session,
    info: _native.TableInfo,
    id_dtype: np.dtype[Any],
    cluster_id: bytes,
    since: bytes,
    until: bytes | None,
    timeout: float | None,
) -> Generator[Changes, None, None]:
    for parameter, cursor in ("since", since), ("until", b"" if until is None else until):
        if not isinstance(cursor, bytes):
            raise TypeError(f"{parameter} must be bytes, not {type(cursor).__name__}")
    connection, _ = session.wait_for_connection(timeout)
    stream = _native.RowStream(connection, info, cluster_id, since, until)
    while not stream.is_done():
        status, cursor, ids, rows, states, expiry_times, deleted_ids = stream.read_rows(timeout)
        check_status(status)
        id_array = np.frombuffer(ids, id_dtype)
        yield Changes(
            id_array,
            np.frombuffer(rows, get_dtype(info.dtype)).reshape(-1, info.dimension),
            np.frombuffer(states, np.float32).reshape(len(id_array), stream.count_accumulators()),
            np.frombuffer(expiry_times, np.int64),
            np.frombuffer(deleted_ids, id_dtype),
            cursor,
        )
