"""The batches of files, for Client.import_batches().

`rows` and `ids` name columns or arrays of the files. Without `ids`, the IDs are the row numbers,
which continue from file to file. Each format's library is imported only when a file is read.
"""

import json
import math
import operator
import os
from collections.abc import Callable, Iterable, Iterator
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

from slotkv._dtypes import BFLOAT16
from slotkv._session import Path
from slotkv.errors import ImportFailedError

Paths = Path | Iterable[Path]

_BATCH_BYTES = 4 * 2**20
_PARQUET_BATCH_SIZE = 4096
_SAFETENSORS_DTYPES: dict[str, np.dtype[Any]] = {"BF16": BFLOAT16} | {
    f"{kind.upper()}{bit_count}": np.dtype(f"<{kind}{bit_count // 8}")
    for kind in "fiu" for bit_count in (8, 16, 32, 64) if (kind, bit_count) != ("f", 8)
}
_get_version = operator.attrgetter("st_dev", "st_ino", "st_size", "st_mtime_ns")
_get_access = operator.attrgetter("st_nlink", "st_mode", "st_uid", "st_gid")


class _FileState:
    """Detects a write to a file, or its replacement."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._status = os.stat(path)

    def check_unchanged(self) -> None:
        old, new = self._status, os.stat(self._path) if os.path.exists(self._path) else None
        # A writer can set the modification time back, but not the change time. A link or a chmod
        # also sets that.
        if (new is None or _get_version(new) != _get_version(old)
                or (new.st_ctime_ns != old.st_ctime_ns and _get_access(new) == _get_access(old))):
            raise ImportFailedError(f"{self._path} has changed while it was imported; import a "
                                    "file that no other program writes")
        self._status = new


class FileBatches:
    """Unlike a generator, it can be read more than once. Each pass reads one state of all files."""

    def __init__(self, paths: Paths, read_file: Callable[[str], Iterator[Any]]) -> None:
        paths = [paths] if isinstance(paths, (str, os.PathLike)) else paths
        self._paths = [os.path.expanduser(path) for path in paths]
        self._read_file = read_file

    def __iter__(self) -> Iterator[Any]:
        states = {path: _FileState(path) for path in self._paths}
        for path in self._paths:
            try:
                for ids, rows in self._read_file(path):
                    states[path].check_unchanged()
                    yield (ids[:, 0] if ids is not None and ids.shape[1:] == (1,) else ids,
                           rows[:, None] if rows.ndim == 1 else rows)
            except Exception:
                states[path].check_unchanged()  # A change explains any other error.
                raise
        for path in self._paths:
            states[path].check_unchanged()


def _select_names(path: str, available: Iterable[str], rows: str, ids: str | None) -> list[str]:
    names = [rows] if ids is None else [rows, ids]
    for name in names:
        if name not in available:
            raise ValueError(f"{path} has no {name!r}; it has {sorted(available)}")
    return names


def _convert_column(column: Any, description: str) -> NDArray[Any]:
    """Converts an Arrow array of numbers, or of equally long lists of numbers."""
    import pyarrow

    if isinstance(column, pyarrow.ExtensionArray):
        permutation = getattr(column.type, "permutation", None) or []
        if permutation != sorted(permutation):
            raise ValueError(f"{description} has tensors with the permutation {permutation}")
        return _convert_column(column.storage, description)
    if column.null_count:
        raise ValueError(f"{description} has null values")
    if column.type.num_fields != 1 or not hasattr(column.type, "value_type"):
        return np.asarray(column.to_numpy(zero_copy_only=False))
    if hasattr(column, "offsets"):
        # A list view has one offset and one size per list.
        lengths = column.sizes if hasattr(column, "sizes") else np.diff(column.offsets)
        if np.ptp(np.asarray(lengths)):
            raise ValueError(f"{description} has lists of different lengths")
    return _convert_column(column.flatten(), description).reshape(len(column), -1)


def read_parquet(paths: Paths, rows: str, ids: str | None = None) -> Iterable[Any]:
    """The column `rows` has equally long lists of numbers, or numbers. Needs pyarrow."""

    def read_file(path: str) -> Iterator[Any]:
        import pyarrow.parquet

        with pyarrow.parquet.ParquetFile(
            path, buffer_size=_BATCH_BYTES, pre_buffer=False, page_checksum_verification=True
        ) as file:
            names = _select_names(path, file.schema_arrow.names, rows, ids)
            for batch in file.iter_batches(_PARQUET_BATCH_SIZE, columns=names):
                arrays = [_convert_column(batch[name], f"{name!r} of {path}") for name in names]
                yield None if ids is None else arrays[1], arrays[0]

    return FileBatches(paths, read_file)


def _read_tensor_rows(
    file: BinaryIO, data_offset: int, tensor: dict[str, Any], start: int, end: int
) -> NDArray[Any]:
    """Reads rows `start` to `end` of the entry `tensor` of a safetensors header."""
    dtype, row_shape = _SAFETENSORS_DTYPES[tensor["dtype"]], tensor["shape"][1:]
    row_bytes = dtype.itemsize * math.prod(row_shape)
    file.seek(data_offset + tensor["data_offsets"][0] + start * row_bytes)
    contents = bytearray(file.read((end - start) * row_bytes))
    return np.frombuffer(contents, dtype).reshape(end - start, *row_shape)


def read_safetensors(paths: Paths, rows: str, ids: str | None = None) -> Iterable[Any]:
    """Needs safetensors."""

    def read_file(path: str) -> Iterator[Any]:
        from safetensors import safe_open

        # The library only validates the header. It maps the file, so reading through it would end
        # the process with SIGBUS if another program truncates the file.
        with safe_open(path, "numpy") as tensors:
            names = _select_names(path, tensors.keys(), rows, ids)
        with open(path, "rb") as file:
            header = json.loads(file.read(int.from_bytes(file.read(8), "little")))
            data_offset = file.tell()
            for name in names:
                if header[name]["dtype"] not in _SAFETENSORS_DTYPES:
                    raise ValueError(f"{name!r} of {path} has dtype {header[name]['dtype']}; "
                                     f"expected one of {sorted(_SAFETENSORS_DTYPES)}")
            shape = header[rows]["shape"]
            id_shape = shape[:1] if ids is None else header[ids]["shape"]
            if (len(shape) not in (1, 2) or id_shape[:1] != shape[:1]
                    or id_shape[1:] not in ([], [1], [16])):
                raise ValueError(
                    f"{path} has rows of shape {shape} and IDs of shape {id_shape}; "
                    "expected [row_count, dimension] and [row_count]"
                )
            batch_size = _BATCH_BYTES // (4 * math.prod(shape[1:]) + 8) + 1
            for start in range(0, max(shape[0], 1), batch_size):  # An empty file has a schema.
                end = min(start + batch_size, shape[0])
                arrays = [_read_tensor_rows(file, data_offset, header[name], start, end)
                          for name in names]
                yield None if ids is None else arrays[1], arrays[0]

    return FileBatches(paths, read_file)


def read_npz(paths: Paths, rows: str, ids: str | None = None) -> Iterable[Any]:
    """NumPy loads each file's arrays into memory whole."""

    def read_file(path: str) -> Iterator[Any]:
        file = np.load(path, mmap_mode="r")
        if isinstance(file, np.ndarray):
            raise ValueError(f"{path} is a .npy file; import [numpy.load(path, mmap_mode='r')]")
        with file:
            _select_names(path, file.files, rows, ids)
            yield None if ids is None else file[ids], file[rows]

    return FileBatches(paths, read_file)
