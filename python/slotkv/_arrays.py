"""Converts what callers pass as IDs and rows to the arrays that the native module takes."""

import array
import ctypes
import operator
import uuid
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from slotkv._dtypes import BFLOAT16, get_dtype_name, is_tensor, view_tensor
from slotkv.errors import SchemaMismatchError

Ids = ArrayLike | uuid.UUID | Sequence[uuid.UUID]

# Unlike S16, it keeps the trailing zero bytes of an element.
WIDE_ID_DTYPE: np.dtype[Any] = np.dtype("V16")
_ID_DTYPES = (np.dtype(np.int64), np.dtype(np.uint64))
BUFFER_TYPES = (memoryview, bytearray, array.array, ctypes.Array)


def check_unmasked(value: Any, parameter: str) -> None:
    if isinstance(value, np.ndarray):
        is_masked = isinstance(value, np.ma.MaskedArray) and bool(np.any(value.mask))
    else:
        # In this protocol, True marks a valid element. NumPy ignores the entry.
        validity_mask = getattr(value, "__array_interface__", {}).get("mask")
        is_masked = validity_mask is not None and not np.all(validity_mask)
    if is_masked:
        raise ValueError(f"{parameter} has masked elements; remove or fill them")


def _convert_id(value: Any) -> int:
    check_unmasked(value, "ids")
    if isinstance(value, (bool, np.bool_)) or not hasattr(value, "__index__"):
        raise TypeError(f"ids must be integers in an array or list, not {type(value).__name__}")
    row_id = operator.index(value)
    if not -(2**63) <= row_id < 2**64:
        raise ValueError(f"ID {row_id} is outside the range from -2**63 to 2**64 - 1")
    return row_id % 2**64


def _is_typed(value: object) -> bool:
    """Returns whether `value` has a dtype of its own, unlike Python's numbers and their lists."""
    attributes = ("dtype", "__array__", "__array_interface__", "__array_struct__")
    return isinstance(value, BUFFER_TYPES) or any(hasattr(value, name) for name in attributes)


def _read_array(value: Any, parameter: str, should_copy: bool) -> NDArray[Any]:
    """Converts the typed `value`, and raises ValueError if it has masked elements."""
    if is_tensor(value):
        value = view_tensor(value.detach().cpu())
    elif not isinstance(value, np.ndarray):
        check_unmasked(value, parameter)
        value = np.asanyarray(value)  # Unlike asarray(), it keeps a mask from __array__().
    check_unmasked(value, parameter)
    return np.array(value, order="C") if should_copy else np.asarray(value)


def _read_values(values: Any, parameter: str, should_copy: bool) -> Any:
    """Evaluates `values` once, and returns it as an ndarray, a scalar, or nested lists of those.

    A user-defined sequence or __array__() may refill one buffer for each element, so each nested
    array is copied before the next is evaluated. `should_copy` applies to a top-level array.
    """
    if isinstance(values, (int, float, np.generic, str, bytes, range)):
        return values
    if type(values) in (list, tuple):
        if set(map(type, values)) <= {int, float}:
            return values
    elif _is_typed(values):
        return _read_array(values, parameter, should_copy)
    elif isinstance(values, Mapping) or not (
        hasattr(values, "__len__") and hasattr(values, "__getitem__")
    ):
        return values
    return [_read_values(value, parameter, True) for value in values]


def _iterate_elements(values: Any) -> Iterator[Any]:
    """Yields the leaves of a result of _read_values(), except in lists of only int or float."""
    if not isinstance(values, (list, tuple, range)):
        yield values
    elif isinstance(values, list) and not set(map(type, values)) <= {int, float}:
        for value in values:
            yield from _iterate_elements(value)


def convert_ids(ids: Ids, should_copy: bool = False) -> NDArray[Any]:
    """Returns an array of 64-bit integers in native byte order that has the shape of `ids`."""
    if type(ids) is np.ndarray:
        values = ids.copy() if should_copy else ids
    else:
        ids = _read_values(ids, "ids", True)
        values = np.asarray(ids)
        # Beside integers, NumPy would take booleans for 0 and 1.
        for element in _iterate_elements(ids) if values.dtype.kind in "iu" else ():
            if not isinstance(element, np.integer) and np.asarray(element).dtype.kind == "b":
                raise TypeError("ids must be integers in an array or list, not bool")
    if values.dtype in _ID_DTYPES:
        return values
    if values.dtype.kind in "iu":
        return values.astype(np.int64 if values.dtype.kind == "i" else np.uint64)
    if values.size > 0 and values.dtype.kind != "O" and hasattr(ids, "dtype"):
        raise TypeError(f"ids must have an integer dtype, not {values.dtype}")
    # NumPy infers float64 for an empty list, and for integers that only int64 and uint64 together
    # can represent.
    elements = np.array(ids, object)
    return np.array([_convert_id(item) for item in elements.flat], np.uint64).reshape(values.shape)


def _convert_wide_id(value: Any) -> bytes:
    if isinstance(value, uuid.UUID):
        return value.bytes
    if not isinstance(value, (bytes, np.void)):
        raise TypeError(f"a 16-byte ID must be bytes or a UUID, not {type(value).__name__}")
    id_bytes = value if isinstance(value, bytes) else value.tobytes()
    if len(id_bytes) != WIDE_ID_DTYPE.itemsize:
        raise ValueError(f"ID {id_bytes[:32]!r} has {len(id_bytes)} bytes; expected 16")
    return id_bytes


def convert_wide_ids(ids: Ids, should_copy: bool = False) -> NDArray[Any]:
    """Returns an array of WIDE_ID_DTYPE. In an array of uint8, the last axis is one ID."""
    if type(ids) is list and set(map(type, ids)) <= {bytes, uuid.UUID}:
        return np.frombuffer(b"".join(map(_convert_wide_id, ids)), WIDE_ID_DTYPE)
    values = _read_values(ids, "ids", should_copy or type(ids) is not np.ndarray)
    if isinstance(values, (list, tuple)):
        return np.array([convert_wide_ids(value) for value in values], WIDE_ID_DTYPE)
    if not isinstance(values, np.ndarray):
        return np.frombuffer(_convert_wide_id(values), WIDE_ID_DTYPE).reshape(())
    if values.dtype.kind == "O":
        return convert_wide_ids(list(values.flat)).reshape(values.shape)
    if values.dtype == np.uint8 and values.shape[-1:] == (WIDE_ID_DTYPE.itemsize,):
        return np.ascontiguousarray(values).view(WIDE_ID_DTYPE).reshape(values.shape[:-1])
    if values.dtype not in (WIDE_ID_DTYPE, "S16"):
        raise TypeError(
            f"ids has dtype {values.dtype} and shape {values.shape}; 16-byte IDs need the dtype "
            "V16 or S16, or uint8 with a last axis of 16"
        )
    return values.view(WIDE_ID_DTYPE)


def infer_id_bytes(ids: Ids) -> tuple[Any, int]:
    """Evaluates the one-dimensional `ids` once, and returns them with the size of an ID."""
    values = _read_values(ids, "ids", False)
    sample = np.asarray(values[:1] if isinstance(values, (list, tuple)) else values)
    is_wide = (
        sample.dtype.kind in "SV"
        or sample.shape[1:] == (WIDE_ID_DTYPE.itemsize,)
        or isinstance(next(sample.flat, None), (bytes, uuid.UUID))
    )
    return values, 16 if is_wide else 8


ID_CONVERTERS = {8: convert_ids, 16: convert_wide_ids}  # By the size of an ID.


def _check_dtype(actual: np.dtype[Any], expected: np.dtype[Any], parameter: str) -> None:
    if actual != expected and actual.newbyteorder() != expected:
        if BFLOAT16 in (actual, expected):
            raise SchemaMismatchError(
                f"{parameter} has dtype {get_dtype_name(actual)} and the table takes "
                f"{get_dtype_name(expected)}; see slotkv.convert_to_bfloat16() and "
                "slotkv.convert_to_float32()"
            )
        # astype() fails for an object array of vectors, such as a pandas column.
        expression = f"numpy.stack({parameter})" if actual.kind == "O" else parameter
        verb = "has" if parameter == "rows" else "takes"
        raise SchemaMismatchError(
            f"{parameter} has dtype {actual} and the table {verb} {expected}; "
            f"to convert, pass {expression}.astype('{expected}')"
        )


def _convert_to_floats(
    rows: ArrayLike, values: NDArray[Any], dtype: np.dtype[Any]
) -> NDArray[Any] | None:
    with np.errstate(over="ignore"):
        converted = values.astype(dtype)
    if not np.array_equal(np.isinf(converted), np.isinf(values)):
        return None
    # Smaller integers are exact.
    is_large = np.abs(converted) >= 2.0 ** (np.finfo(dtype).nmant + 1)
    if is_large.any():
        for given, stored in zip(np.array(rows, object)[is_large], converted[is_large]):
            if isinstance(given, (int, np.integer)) and int(given) != int(stored):
                return None
    return converted


def _convert_to_integers(
    rows: ArrayLike, values: NDArray[Any], dtype: np.dtype[Any]
) -> NDArray[Any] | None:
    # NumPy also infers float64 for integers that only int64 and uint64 together can represent.
    if values.dtype.kind == "f":
        elements = np.array(rows, object).ravel()
        if not all(isinstance(element, (int, np.integer)) for element in elements):
            return None
        values = np.array([int(element) for element in elements], object).reshape(values.shape)
    limits = np.iinfo(dtype)
    if values.size > 0 and not limits.min <= int(values.min()) <= int(values.max()) <= limits.max:
        return None
    return values.astype(dtype)


def _convert_numbers(
    rows: ArrayLike, values: NDArray[Any], dtype: np.dtype[Any], parameter: str
) -> NDArray[Any]:
    """Converts the list `rows`, which NumPy reads as `values`. Only a float may be rounded."""
    for element in _iterate_elements(rows):
        if isinstance(element, np.ndarray) and element.ndim > 0:
            _check_dtype(element.dtype, dtype, parameter)
    if values.dtype.kind in "iuf":
        convert = _convert_to_floats if dtype.kind == "f" else _convert_to_integers
        if (converted := convert(rows, values, dtype)) is not None:
            return converted
    raise SchemaMismatchError(
        f"{parameter} has values that the table's dtype {dtype} cannot represent"
    )


def convert_rows(
    rows: ArrayLike,
    dtype: np.dtype[Any],
    shape: tuple[int, ...],
    should_copy: bool,
    parameter: str = "rows",
) -> NDArray[Any]:
    """Returns `rows` as a C-contiguous array, if it has `dtype` in any byte order and `shape`."""
    if should_copy or type(rows) is not np.ndarray:
        rows = _read_values(rows, parameter, should_copy)
    values = np.asarray(rows)
    if not _is_typed(rows):
        if values.size == 0 and 0 in shape:
            return np.empty(shape, dtype)
        if dtype != BFLOAT16:
            values = _convert_numbers(rows, values, dtype, parameter)
    _check_dtype(values.dtype, dtype, parameter)
    if values.shape != shape:
        raise SchemaMismatchError(
            f"{parameter} has shape {values.shape}; ids and the table need {shape}"
        )
    return values.astype(dtype, "C", copy=False)


def read_typed_rows(rows: Any) -> NDArray[Any]:
    if not _is_typed(rows):
        raise TypeError(f"rows must be an array or a tensor, not {type(rows).__name__}")
    return _read_array(rows, "rows", False)


def convert_output(out: Any, dtype: np.dtype[Any], shape: tuple[int, ...]) -> NDArray[Any]:
    """Returns `out`, or the array that shares the memory of that tensor."""
    if type(out) is not np.ndarray and is_tensor(out):
        if out.device.type != "cpu" or out.requires_grad:
            raise ValueError("out must be on the CPU, and must not require a gradient")
        out = view_tensor(out)
        if any(stride == 0 and size > 1 for stride, size in zip(out.strides, out.shape)):
            out.flags.writeable = out.size == 0  # The elements of an expanded tensor overlap.
    if not isinstance(out, np.ndarray):
        raise TypeError(f"out must be a numpy.ndarray or a tensor, not {type(out).__name__}")
    if out.dtype != dtype or out.shape != shape:
        raise SchemaMismatchError(
            f"out has dtype {out.dtype} and shape {out.shape}; "
            f"ids and the table need {dtype} and {shape}"
        )
    if not out.flags.writeable:
        raise ValueError("out is read-only")
    if type(out) is not np.ndarray:
        check_unmasked(out, "out")
    return out
