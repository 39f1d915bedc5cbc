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

__version__ = VERSION
__all__ = [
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
    "PermissionDeniedError",
    "ProtocolError",
    "RequestError",
    "RequestTimeoutError",
    "RowSizeError",
    "SchemaMismatchError",
    "Status",
    "Table",
    "TableDroppedError",
    "TableNotFoundError",
    "TlsOptions",
    "UnknownOutcomeError",
    "UnsupportedError",
    "WrongClusterError",
]
