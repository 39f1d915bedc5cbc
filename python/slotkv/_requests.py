"""Checks the arguments of calls and interprets their results, for both kinds of client."""

import array
import ctypes
import datetime
import enum
import math
from collections.abc import Callable, Iterable, Mapping, Set
from typing import Any, Generic, TypeVar, Union

import numpy as np
from numpy.lib.recfunctions import repack_fields
from numpy.typing import NDArray

from slotkv import _native
from slotkv._arrays import BUFFER_TYPES, check_unmasked
from slotkv.errors import Status, create_request_error

Bytes = Union[
    bytes, str, bytearray, memoryview, NDArray[Any], np.void, "array.array[Any]",
    "ctypes.Array[Any]",
]
Pairs = Mapping[bytes, Bytes] | Mapping[str, Bytes] | Iterable[tuple[Bytes, Bytes]]
TimeToLive = float | datetime.timedelta | None
Result = TypeVar("Result")

_OK_STATUS = bytes([Status.OK])
_NUMBER_FORMATS = frozenset("?cbBhHiIlLqQfd")  # Of the module struct.


class Omitted(enum.Enum):
    """The default of a parameter for which None would be ambiguous."""

    OMITTED = enum.auto()


class Request(Generic[Result]):
    """A native call, and the function that builds its result once it has run."""

    __slots__ = ("call", "_build_result", "_describe_item")

    def __init__(
        self,
        call: _native.Call,
        build_result: Callable[[], Result],
        describe_item: Callable[[int], str] = "index {}".format,
    ) -> None:
        self.call = call
        self._build_result = build_result
        self._describe_item = describe_item

    def get_result(self) -> Result:
        failure = self.call.get_failure()
        if not failure:
            return self._build_result()
        statuses = np.frombuffer(self.call.get_statuses(), np.uint8)
        message = _native.describe_status(failure)
        indexes = np.flatnonzero(statuses == failure)
        if len(statuses) > 1:
            first_item = self._describe_item(indexes[0])
            message += f" ({len(indexes)} of {len(statuses)} items, first at {first_item})"
        error = create_request_error(failure, message)
        error.statuses = statuses
        if isinstance(self.call, (_native.GetCall, _native.RowCall)):
            error.partial_result = self._build_result()
        try:
            raise error
        finally:
            del error  # A cycle through the traceback would keep the buffers until a collection.


def check_status(status: int) -> None:
    if status != Status.OK:
        raise create_request_error(status, _native.describe_status(status))


def convert_time_to_live(ttl: TimeToLive) -> int:
    """Returns `ttl` in milliseconds, or 0 for None."""
    if ttl is None:
        return 0
    seconds: Any = ttl.total_seconds() if isinstance(ttl, datetime.timedelta) else ttl
    if isinstance(seconds, (np.generic, np.ndarray)):  # Its own dtype would wrap or round.
        if seconds.dtype.kind not in "iuf":
            raise TypeError(f"ttl must be seconds or a datetime.timedelta, not {seconds.dtype}")
        seconds = seconds.item()
    if not 0 < seconds < 1e12:
        raise ValueError(f"ttl is {ttl!r}; it must be more than 0 and less than 1e12 seconds")
    return math.ceil(float(seconds * 1000))


def copy_bytes(value: Bytes) -> Bytes:
    """Returns the bytes of a buffer, in C order, and any other `value` unchanged.

    The native module calls it too, and refuses a result that is neither bytes nor str. So a NumPy
    number, or an array with strings, pointers or gaps between its fields, is no buffer here: its
    bytes are not what it denotes.
    """
    if isinstance(value, (np.ndarray, np.void)):
        dtype = value.dtype
        if dtype.hasobject or dtype.kind in "SU" or (value.ndim == 0 and dtype.kind != "V"):
            return value
        if dtype.names and repack_fields(dtype, recurse=True).itemsize != dtype.itemsize:
            return value
        check_unmasked(value, "the array")
        return value.tobytes()
    if isinstance(value, (bytearray, memoryview)):
        return bytes(value)
    if isinstance(value, BUFFER_TYPES) and memoryview(value).format.lstrip("<>") in _NUMBER_FORMATS:
        return bytes(value)
    return value


def _check_unpadded(values: object, parameter: str) -> None:
    """NumPy drops the trailing zero bytes of a byte string, which may or may not be padding."""
    if not isinstance(values, np.ndarray):
        return
    dtype = values.dtype
    for name in dtype.names or ():
        _check_unpadded(values[name], parameter)
    if dtype.kind == "S" and np.any(np.char.str_len(values) < dtype.itemsize):
        raise ValueError(
            f"{parameter} has dtype S{dtype.itemsize} and elements that end in zero bytes; call "
            f".view('V{dtype.itemsize}') to keep those bytes, or .tolist() to drop them as padding"
        )


def _is_one_value(value: object) -> bool:
    return isinstance(value, (str, bytes, bytearray, memoryview)) or (
        isinstance(value, ctypes.Array) and value._type_ is ctypes.c_char
    )


def _check_key_collection(keys: Iterable[Any]) -> None:
    if _is_one_value(keys):
        raise TypeError(f"keys must be an iterable of keys, not one {type(keys).__name__}")
    _check_unpadded(keys, "keys")


def prepare_get(key: Bytes) -> Request[bytes | None]:
    call = _native.GetCall((key,))
    return Request(call, lambda: call.get_values()[0])


def prepare_get_many(keys: Iterable[Bytes]) -> Request[list[bytes | None]]:
    _check_key_collection(keys)
    call = _native.GetCall(keys)
    return Request(call, call.get_values)


def convert_condition(if_absent: bool, if_present: bool, if_equal: object) -> int:
    """Returns the value of slotkv::Condition in C++."""
    flags = [bool(if_absent), bool(if_present), if_equal is not None]
    if sum(flags) > 1:
        raise ValueError("at most one of if_absent, if_present and if_equal may be given")
    return flags.index(True) + 1 if any(flags) else 0


def _create_write_call(
    keys: Iterable[Bytes],
    values: list[Bytes] | None,
    if_equal: Iterable[Bytes] | None,
    ttl: TimeToLive = None,
    keep_ttl: bool = False,
    if_absent: bool = False,
    if_present: bool = False,
) -> _native.WriteCall:
    condition = convert_condition(if_absent, if_present, if_equal)
    if keep_ttl and ttl is not None:
        raise ValueError("at most one of ttl and keep_ttl may be given")
    expected_values = None
    if condition or keep_ttl:
        keys = [key.encode() if isinstance(key, str) else copy_bytes(key) for key in keys]
        if len(keys) > 1 and len(set(keys)) < len(keys):
            raise ValueError("a call with a condition or keep_ttl must not repeat a key")
        if if_equal is not None:
            if _is_one_value(if_equal) or isinstance(if_equal, (Mapping, Set)):
                raise TypeError("if_equal must be a sequence with one value for each key, in order")
            _check_unpadded(if_equal, "if_equal")
            expected_values = [copy_bytes(value) for value in if_equal]
            if len(expected_values) != len(keys):
                raise ValueError(f"if_equal has {len(expected_values)} values for {len(keys)} keys")
    time_to_live_ms = convert_time_to_live(ttl)
    return _native.WriteCall(keys, values, time_to_live_ms, keep_ttl, condition, expected_values)


def _request_outcomes(call: _native.WriteCall, is_conditional: bool) -> Request[list[bool] | None]:
    if not is_conditional:
        return Request(call, lambda: None)
    return Request(call, lambda: [status == Status.OK for status in call.get_statuses()])


def _list_expected_value(if_equal: Bytes | Omitted | None) -> list[Bytes] | None:
    if if_equal is None:  # get() returns it for an absent key.
        raise TypeError("if_equal must be a value, not None; pass if_absent=True to put an absent "
                        "key, or omit if_equal to write without a condition")
    return None if if_equal is Omitted.OMITTED else [if_equal]


def prepare_put(
    key: Bytes,
    value: Bytes,
    ttl: TimeToLive,
    keep_ttl: bool,
    if_absent: bool,
    if_present: bool,
    if_equal: Bytes | Omitted,
) -> Request[bool]:
    expected = _list_expected_value(if_equal)
    call = _create_write_call((key,), [value], expected, ttl, keep_ttl, if_absent, if_present)
    return Request(call, lambda: call.get_statuses() == _OK_STATUS)


def prepare_put_many(
    items: Pairs,
    ttl: TimeToLive,
    keep_ttl: bool,
    if_absent: bool,
    if_present: bool,
    if_equal: Iterable[Bytes] | None,
) -> Request[list[bool] | None]:
    keys: list[Bytes] = []
    values: list[Bytes] = []
    if type(items) is dict:
        keys += items.keys()
        values += items.values()
    else:
        _check_unpadded(items, "items")
        # An iterator may refill one buffer, so each buffer is copied before the iterator advances.
        for pair in items.items() if isinstance(items, Mapping) else items:
            if type(pair) is tuple:
                key, value = pair
            elif isinstance(pair, str):  # One with two characters would unpack without an error.
                raise TypeError("items must be a mapping or (key, value) pairs, but contains a str")
            else:
                key, value = map(copy_bytes, pair)
            keys.append(key if type(key) is bytes else copy_bytes(key))
            values.append(value if type(value) is bytes else copy_bytes(value))
    call = _create_write_call(keys, values, if_equal, ttl, keep_ttl, if_absent, if_present)
    return _request_outcomes(call, if_absent or if_present or if_equal is not None)


def prepare_delete(key: Bytes, if_equal: Bytes | Omitted) -> Request[bool]:
    call = _create_write_call((key,), None, _list_expected_value(if_equal))
    return Request(call, lambda: call.get_statuses() == _OK_STATUS)


def prepare_delete_many(
    keys: Iterable[Bytes], if_equal: Iterable[Bytes] | None
) -> Request[list[bool] | None]:
    _check_key_collection(keys)
    return _request_outcomes(_create_write_call(keys, None, if_equal), if_equal is not None)
