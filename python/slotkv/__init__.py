"""The Python client of slotkv: bytes, NumPy tables and asyncio."""

from slotkv._dtypes import BFLOAT16, convert_to_bfloat16, convert_to_float32
from slotkv._native import VERSION
from slotkv._session import TlsOptions
from slotkv.async_client import AsyncClient
from slotkv.changes import Changes
from slotkv.backup import DumpResult, PendingDump, RestoreResult, dump, restore, start_dump
from slotkv.client import Client
from slotkv.errors import (
    BackupFailedError,
    AuthenticationError,
    CatalogError,
    ClientClosedError,
    ClusterFullError,
    ConflictError,
    ConnectError,
    CursorExpiredError,
    Error,
    ImportFailedError,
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
    TableReplacedError,
    UnknownOutcomeError,
    UnsupportedError,
    WrongClusterError,
)
from slotkv.readers import read_npz, read_parquet, read_safetensors
from slotkv.table import AsyncTable, Table
from slotkv.training import Adagrad, Normal, RowwiseAdagrad, Sgd, Uniform

__version__ = VERSION
__all__ = [
    "Adagrad",
    "AsyncClient",
    "AsyncTable",
    "BFLOAT16",
    "AuthenticationError",
    "BackupFailedError",
    "CatalogError",
    "Changes",
    "Client",
    "ClientClosedError",
    "ClusterFullError",
    "ConflictError",
    "ConnectError",
    "CursorExpiredError",
    "DumpResult",
    "Error",
    "ImportFailedError",
    "InvalidRequestError",
    "Normal",
    "PendingDump",
    "PermissionDeniedError",
    "ProtocolError",
    "RequestError",
    "RequestTimeoutError",
    "RestoreResult",
    "ResultOutOfRangeError",
    "RowSizeError",
    "RowwiseAdagrad",
    "SchemaMismatchError",
    "Sgd",
    "Status",
    "Table",
    "TableDroppedError",
    "TableNotFoundError",
    "TableReplacedError",
    "TlsOptions",
    "Uniform",
    "UnknownOutcomeError",
    "UnsupportedError",
    "WrongClusterError",
    "convert_to_bfloat16",
    "convert_to_float32",
    "dump",
    "read_npz",
    "read_parquet",
    "read_safetensors",
    "restore",
    "start_dump",
]
