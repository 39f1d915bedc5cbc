"""Converts what callers pass as IDs and rows to the arrays that the native module takes."""

import operator
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from slotkv.errors import SchemaMismatchError

_ID_DTYPES = (np.dtype(np.int64), np.dtype(np.uint64))


def _convert_id(value: Any) -> int:
    if isinstance(value, (bool, np.bool_)) or not hasattr(value, "__index__"):
        raise TypeError(f"ids must be integers in an array or list, not {type(value).__name__}")
    row_id = operator.index(value)
    if not -(2**63) <= row_id < 2**64:
        raise ValueError(f"ID {row_id} is outside the range from -2**63 to 2**64 - 1")
    return row_id % 2**64


def _convert_to_array(values: ArrayLike, parameter: str) -> NDArray[Any]:
    array = np.asanyarray(values)
    if type(array) is np.ndarray:
        return array
    if np.ma.is_masked(array):  # type: ignore[no-untyped-call]
        raise ValueError(f"{parameter} has masked elements; remove or fill them")
    return np.asarray(array)


def convert_ids(ids: ArrayLike) -> NDArray[Any]:
    """Returns an array of 64-bit integers in native byte order that has the shape of `ids`."""
    array = ids if type(ids) is np.ndarray else _convert_to_array(ids, "ids")
    if array.dtype in _ID_DTYPES:
        return array
    if array.dtype.kind in "iu":
        return array.astype(np.int64 if array.dtype.kind == "i" else np.uint64)
    if array.size > 0 and array.dtype.kind != "O" and hasattr(ids, "dtype"):
        raise TypeError(f"ids must have an integer dtype, not {array.dtype}")
    # NumPy infers float64 for an empty list, and for integers that only int64 and uint64 together
    # can represent.
    elements = np.array(ids, object)
    return np.array([_convert_id(value) for value in elements.flat], np.uint64).reshape(array.shape)


def _convert_numbers(array: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    """Converts Python numbers, which have no dtype of their own. Only a float may be rounded."""
    if array.dtype.kind in ("iuf" if dtype.kind == "f" else "iu"):
        with np.errstate(over="ignore"):
            converted = array.astype(dtype)
        if dtype.kind == "f":
            is_in_range = np.array_equal(np.isinf(converted), np.isinf(array))
        else:
            is_in_range = np.array_equal(converted, array)
        if is_in_range:
            return converted
    raise SchemaMismatchError(f"rows has values that the table's dtype {dtype} cannot represent")


def convert_rows(
    rows: ArrayLike, dtype: np.dtype[Any], shape: tuple[int, ...], should_copy: bool
) -> NDArray[Any]:
    """Returns `rows` as a C-contiguous array, if it has `dtype` in any byte order and `shape`."""
    array = _convert_to_array(rows, "rows")
    if not hasattr(rows, "dtype"):
        if array.size == 0 and 0 in shape:
            return np.empty(shape, dtype)
        array = _convert_numbers(array, dtype)
    if array.dtype != dtype and array.dtype.newbyteorder() != dtype:
        raise SchemaMismatchError(
            f"rows has dtype {array.dtype} and the table has {dtype}; "
            f"to convert, pass rows.astype('{dtype}')"
        )
    if array.shape != shape:
        raise SchemaMismatchError(f"rows has shape {array.shape}; ids and the table need {shape}")
    return array.astype(dtype, "C", copy=should_copy)


def check_output(out: NDArray[Any], dtype: np.dtype[Any], shape: tuple[int, ...]) -> None:
    if not isinstance(out, np.ndarray):
        raise TypeError(f"out must be a numpy.ndarray, not {type(out).__name__}")
    if out.dtype != dtype or out.shape != shape:
        raise SchemaMismatchError(
            f"out has dtype {out.dtype} and shape {out.shape}; "
            f"ids and the table need {dtype} and {shape}"
        )
    if not out.flags.writeable:
        raise ValueError("out is read-only")
