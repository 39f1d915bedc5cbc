"""bfloat16, which NumPy lacks, and the NumPy views of PyTorch's tensors."""

import sys
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

BFLOAT16: np.dtype[Any] = np.dtype([("bfloat16", "<u2")])
"""The dtype of a bfloat16 table's arrays. Unlike uint16, it refuses arithmetic on the bits."""


def get_dtype_name(dtype: Any) -> str:
    """Accepts the dtypes of NumPy and of PyTorch, and "bfloat16"."""
    if dtype is None:  # NumPy would choose float64.
        raise TypeError("dtype must be a NumPy dtype, not None")
    if type(dtype).__module__ == "torch":
        return str(dtype).removeprefix("torch.")
    if (isinstance(dtype, str) and dtype == "bfloat16") or np.dtype(dtype) == BFLOAT16:
        return "bfloat16"
    return str(np.dtype(dtype).name)


def get_dtype(name: str) -> np.dtype[Any]:
    return BFLOAT16 if name == "bfloat16" else np.dtype(name)


def convert_to_float32(rows: NDArray[Any]) -> NDArray[np.float32]:
    """Returns a copy of `rows`, which may have the dtype BFLOAT16."""
    if rows.dtype != BFLOAT16:
        return rows.astype(np.float32)
    bits = rows["bfloat16"].astype(np.uint32)
    bits <<= np.uint32(16)
    converted: NDArray[np.float32] = bits.view(np.float32)
    return converted


def convert_to_bfloat16(values: ArrayLike) -> NDArray[Any]:
    """Rounds `values` to float32, and then to the nearest bfloat16, with ties to even."""
    array = np.asarray(values)
    floats = convert_to_float32(array).ravel()
    bits = floats.view(np.uint32)
    rounded = np.where(np.isnan(floats), 0x7FC0, (bits + 0x7FFF + (bits >> 16 & 1)) >> 16)
    return rounded.astype(np.uint16).view(BFLOAT16).reshape(array.shape)


def is_tensor(value: object) -> bool:
    return isinstance(value, getattr(sys.modules.get("torch"), "Tensor", ()))


def view_tensor(tensor: Any) -> NDArray[Any]:
    """Returns an array that shares the memory of `tensor`, which must be on the CPU."""
    torch = sys.modules["torch"]
    is_bfloat16 = tensor.dtype == torch.bfloat16
    array: NDArray[Any] = (tensor.view(torch.int16) if is_bfloat16 else tensor).numpy()
    return array.view(BFLOAT16) if is_bfloat16 else array
