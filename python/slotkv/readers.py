"""The batches of files, for Client.import_batches().

`rows` and `ids` name columns or arrays of the files. Without `ids`, the IDs are the row numbers,
which continue from file to file. Each format's library is imported only when a file is read.
"""

import os
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from slotkv._session import Path

Paths = Path | Iterable[Path]

_BATCH_BYTES = 4 * 2**20
_PARQUET_BATCH_SIZE = 4096


class FileBatches:
    """Unlike a generator, it can be read more than once."""

    def __init__(self, paths: Paths, read_file: Callable[[str], Iterator[Any]]) -> None:
        self._paths = [paths] if isinstance(paths, (str, os.PathLike)) else list(paths)
        self._read_file = read_file

    def __iter__(self) -> Iterator[Any]:
        for path in self._paths:
            yield from self._read_file(os.fspath(path))


def _select_names(path: str, available: Iterable[str], rows: str, ids: str | None) -> list[str]:
    names = [rows] if ids is None else [rows, ids]
    for name in names:
        if name not in available:
            raise ValueError(f"{path} has no {name!r}; it has {sorted(available)}")
    return names


def _convert_column(column: Any, description: str) -> NDArray[Any]:
    """Converts an Arrow array of numbers, or of equally long lists of numbers."""
    if column.null_count:
        raise ValueError(f"{description} has null values")
    if column.type.num_fields != 1 or not hasattr(column.type, "value_type"):
        return np.asarray(column.to_numpy(zero_copy_only=False))
    if hasattr(column, "offsets") and np.ptp(np.diff(column.offsets)):
        raise ValueError(f"{description} has lists of different lengths")
    return _convert_column(column.flatten(), description).reshape(len(column), -1)


def read_parquet(paths: Paths, rows: str, ids: str | None = None) -> Iterable[Any]:
    """The column `rows` has equally long lists of numbers, or numbers. Needs pyarrow."""

    def read_file(path: str) -> Iterator[Any]:
        import pyarrow.parquet

        with pyarrow.parquet.ParquetFile(path, buffer_size=_BATCH_BYTES, pre_buffer=False) as file:
            names = _select_names(path, file.schema_arrow.names, rows, ids)
            for batch in file.iter_batches(_PARQUET_BATCH_SIZE, columns=names):
                arrays = [_convert_column(batch[name], f"{name!r} of {path}") for name in names]
                yield None if ids is None else arrays[1], arrays[0].reshape(len(batch), -1)

    return FileBatches(paths, read_file)


def read_safetensors(paths: Paths, rows: str, ids: str | None = None) -> Iterable[Any]:
    """Needs safetensors, and for bfloat16 also PyTorch."""

    def read_file(path: str) -> Iterator[Any]:
        from safetensors import safe_open

        with safe_open(path, "numpy") as file:
            _select_names(path, file.keys(), rows, ids)
            is_bfloat16 = file.get_slice(rows).get_dtype() == "BF16"
        with safe_open(path, "pt" if is_bfloat16 else "numpy") as file:
            shape = file.get_slice(rows).get_shape()
            id_shape = shape[:1] if ids is None else file.get_slice(ids).get_shape()
            if len(shape) != 2 or id_shape not in (shape[:1], [*shape[:1], 16]):
                raise ValueError(
                    f"{path} has rows of shape {shape} and IDs of shape {id_shape}; "
                    "expected [row_count, dimension] and [row_count]"
                )
            if shape[0] == 0:
                yield file.get_tensor(rows)
            batch_size = _BATCH_BYTES // (4 * shape[1] + 8) + 1
            for start in range(0, shape[0], batch_size):
                batch = slice(start, min(start + batch_size, shape[0]))
                batch_ids = None if ids is None else file.get_slice(ids)[batch]
                yield batch_ids, file.get_slice(rows)[batch]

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
