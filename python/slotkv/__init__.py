"""The Python client of slotkv: bytes, NumPy tables and asyncio."""

from slotkv._native import VERSION
from slotkv._session import TlsOptions
from slotkv.async_client import AsyncClient
from slotkv.client import Client
from slotkv.errors import (
    AuthenticationError,
    CatalogError,
    ClientClosedError,
    ClusterFullError,
    ConnectError,
    Error,
    InvalidRequestError,
    PermissionDeniedError,
    ProtocolError,
    RequestError,
    RequestTimeoutError,
    ResultOutOfRangeError,
    RowSizeError,
    SchemaMismatchError,
    Status,
    TableDroppedError,
    TableNotFoundError,
    UnknownOutcomeError,
    UnsupportedError,
    WrongClusterError,
)
from slotkv.table import AsyncTable, Table
from slotkv.training import Adagrad, Normal, RowwiseAdagrad, Sgd, Uniform

__version__ = VERSION
__all__ = [
    "Adagrad",
    "AsyncClient",
    "AsyncTable",
    "AuthenticationError",
    "CatalogError",
    "Client",
    "ClientClosedError",
    "ClusterFullError",
    "ConnectError",
    "Error",
    "InvalidRequestError",
    "Normal",
    "PermissionDeniedError",
    "ProtocolError",
    "RequestError",
    "RequestTimeoutError",
    "ResultOutOfRangeError",
    "RowSizeError",
    "RowwiseAdagrad",
    "SchemaMismatchError",
    "Sgd",
    "Status",
    "Table",
    "TableDroppedError",
    "TableNotFoundError",
    "TlsOptions",
    "Uniform",
    "UnknownOutcomeError",
    "UnsupportedError",
    "WrongClusterError",
]
