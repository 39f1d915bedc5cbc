"""The statuses of single items, and the exceptions of the package."""

import enum
from typing import Any

import numpy as np
from numpy.typing import NDArray


class Status(enum.IntEnum):
    """The result for one key or row. The values are those of slotkv::Status in C++."""

    OK = 0
    NOT_FOUND = 1
    BUFFER_TOO_SMALL = 2
    TIMEOUT = 3
    UNKNOWN_OUTCOME = 4
    KEY_TOO_LARGE = 5
    VALUE_TOO_LARGE = 6
    BATCH_TOO_LARGE = 7
    DISK_FULL = 8
    INDEX_FULL = 9
    UNAUTHENTICATED = 10
    PROTOCOL_ERROR = 11
    CANCELLED = 12
    PERMISSION_DENIED = 13
    TABLE_DROPPED = 14
    ROW_SIZE_MISMATCH = 15
    CONDITION_FAILED = 16
    INVALID_ITEM = 17
    UNSUPPORTED = 18
    INVALID_SLOT = 19
    WRONG_CLUSTER = 20
    WRONG_PROCESS = 21
    SUPERSEDED = 22
    RESULT_OUT_OF_RANGE = 23
    TABLE_REPLACED = 24
    CURSOR_EXPIRED = 25


class Error(Exception):
    """The base class of the package's exceptions."""


class ConnectError(Error, ConnectionError):
    """The client could not start. The message has the cause for each seed."""


class TableNotFoundError(Error, LookupError):
    """No table has this name."""


class SchemaMismatchError(Error, ValueError):
    """A dtype, dimension or shape differs from the table's. Nothing was written."""


class CatalogError(Error):
    """The catalog is at its limit of tables."""


class ConflictError(Error):
    """The state of a table or of its versions forbids the call."""


class BackupFailedError(Error):
    """A dump or restore has stopped. The message names the cause."""


class ImportFailedError(Error):
    """An import has stopped. The message says how to continue."""


class RequestError(Error):
    """At least one item of a call failed. Its other items may have succeeded."""

    status: Status
    """UNKNOWN_OUTCOME if any item has that status, and otherwise the first failure.

    ROW_SIZE_MISMATCH and RESULT_OUT_OF_RANGE count only if no item has another failure.
    """
    statuses: NDArray[np.uint8] | None = None
    """The Status of each item, in the order of the request. None for a catalog request."""
    partial_result: Any = None
    """What a get would have returned, with each failed item reported as absent."""


class UnknownOutcomeError(RequestError):
    """A write took effect at most once, or may still do so. It is not a TimeoutError."""


class RequestTimeoutError(RequestError, TimeoutError):
    """The timeout expired. The failed items had no effect and never will."""


class InvalidRequestError(RequestError, ValueError):
    """A key, value, batch or time to live exceeds its limit."""


class ClusterFullError(RequestError):
    """A node has no disk space or index memory for puts."""


class AuthenticationError(RequestError):
    """A node refused the password."""


class PermissionDeniedError(RequestError):
    """The password's role or named credential does not permit the call."""


class ProtocolError(RequestError):
    """A node sent an invalid reply."""


class UnsupportedError(RequestError):
    """Never raised. Kept for source compatibility."""


class ClientClosedError(RequestError):
    """The client was closed."""

    status = Status.CANCELLED


class TableDroppedError(RequestError):
    """The table was dropped after this handle was opened."""


class TableReplacedError(RequestError):
    """Another version of the table is published, and this handle's is read-only."""


class CursorExpiredError(RequestError):
    """The changes after a cursor are no longer available. Take a cut, and then scan the rows."""


class RowSizeError(RequestError):
    """The value of a row's key does not have the table's row size."""


class ResultOutOfRangeError(RequestError, ArithmeticError):
    """The result of a row's update is not finite or overflows. That row is unchanged."""


class WrongClusterError(RequestTimeoutError):
    """The timeout expired, and only nodes of another cluster answer at the client's addresses."""


_ERROR_CLASSES: dict[int, type[RequestError]] = {
    Status.TIMEOUT: RequestTimeoutError,
    Status.UNKNOWN_OUTCOME: UnknownOutcomeError,
    Status.KEY_TOO_LARGE: InvalidRequestError,
    Status.VALUE_TOO_LARGE: InvalidRequestError,
    Status.BATCH_TOO_LARGE: InvalidRequestError,
    Status.INVALID_ITEM: InvalidRequestError,
    Status.DISK_FULL: ClusterFullError,
    Status.INDEX_FULL: ClusterFullError,
    Status.UNAUTHENTICATED: AuthenticationError,
    Status.PERMISSION_DENIED: PermissionDeniedError,
    Status.PROTOCOL_ERROR: ProtocolError,
    Status.UNSUPPORTED: UnsupportedError,
    Status.CANCELLED: ClientClosedError,
    Status.TABLE_DROPPED: TableDroppedError,
    Status.TABLE_REPLACED: TableReplacedError,
    Status.CURSOR_EXPIRED: CursorExpiredError,
    Status.ROW_SIZE_MISMATCH: RowSizeError,
    Status.RESULT_OUT_OF_RANGE: ResultOutOfRangeError,
    Status.WRONG_CLUSTER: WrongClusterError,
}


def create_request_error(status: int, message: str) -> RequestError:
    error = _ERROR_CLASSES.get(status, RequestError)(message)
    error.status = Status(status)
    return error
