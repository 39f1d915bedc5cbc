"""Arguments of single-key writes that could be misread."""

import array
import asyncio
import ctypes

import numpy as np
import pytest
import slotkv


def test_result_of_an_absent_key_is_no_condition(shared_cluster, client):
    absent_value = client.get("contended")
    client.put("contended", "newer")
    async_client = slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120)
    for write in (lambda: client.put("contended", "older", if_equal=absent_value),
                  lambda: client.delete("contended", if_equal=absent_value),
                  lambda: asyncio.run(async_client.put("contended", "", if_equal=absent_value)),
                  lambda: asyncio.run(async_client.delete("contended", if_equal=absent_value))):
        with pytest.raises(TypeError, match="if_equal must be a value, not None"):
            write()
    assert client.get("contended") == b"newer"
    assert client.delete("contended", if_equal="newer")


@pytest.mark.parametrize("value", [
    np.float32([1, 2]), np.arange(6).reshape(2, 3).T, np.uint8([]), np.void(b"a\0"),
    np.zeros(2, slotkv.BFLOAT16), array.array("h", [1, 0]), (ctypes.c_int * 2)(1, 0),
], ids=["float32", "strided", "empty", "void", "bfloat16", "array", "ctypes"])
def test_array_is_a_bytes_like_value(client, value):
    expected_value = np.asarray(value).tobytes()
    client.put("array", value)
    client.put_many({"in_mapping": value})
    assert client.put_many([("in_pair", value)], if_absent=True) == [True]
    keys = ["array", "in_mapping", "in_pair"]
    assert client.get_many(keys) == [expected_value] * 3
    assert client.delete_many(keys, if_equal=[value] * 3) == [True] * 3


def test_array_is_copied_before_an_iterator_refills_it(client):
    def generate_items():
        row = np.uint8([0])
        for row[0] in b"ab":
            yield row, row

    client.put_many(generate_items())
    assert client.get_many(["a", "b"]) == [b"a", b"b"]


@pytest.mark.parametrize("value", [
    np.int64(7), np.array(7), np.array([b"a"], object), np.array(["a"]), np.array([b"a"]),
    np.zeros(1, [("field", object)]), np.ma.array([1], mask=[True]),
    np.zeros(1, "u1,u1,u1")[["f0", "f2"]], (ctypes.c_char_p * 1)(b"a"), (ctypes.py_object * 1)(1),
    (ctypes.POINTER(ctypes.c_int) * 1)(), array.array("u", "a"),
], ids=["scalar", "0-d", "object", "unicode", "bytes", "object_field", "masked", "omitted_field",
        "c_char_p", "py_object", "pointer", "wchar"])
def test_array_whose_bytes_are_not_its_contents_is_refused(client, value):
    with pytest.raises((TypeError, ValueError), match="value must be|masked"):
        client.put("refused", value)
    with pytest.raises((TypeError, ValueError), match="key must be|masked"):
        client.delete_many([value], if_equal=["value"])
    assert client.get("refused") is None


def test_string_buffer_is_one_key(client):
    key = ctypes.create_string_buffer(b"ax", 2)
    client.put(key, "value")
    with pytest.raises(TypeError, match="not one"):
        client.delete_many(key)
    assert client.get("ax") == b"value"


def test_byte_string_array_does_not_lose_trailing_zero_bytes(client):
    short_key, padded_key, full_key = b"k" * 15, b"k" * 15 + b"\0", b"k" * 16
    client.put_many({short_key: "short", padded_key: "padded", full_key: "full"})
    keys = np.array([padded_key, full_key], "S16")
    for call in [
        lambda: client.get_many(keys),
        lambda: client.delete_many(keys),
        lambda: client.delete_many([short_key, full_key], if_equal=keys),
        lambda: client.put_many(np.stack([keys, keys], axis=1)),
        lambda: client.put_many(np.rec.fromarrays([keys, keys])),
    ]:
        with pytest.raises(ValueError, match="end in zero bytes"):
            call()
    assert client.get_many(keys.view("V16")) == [b"padded", b"full"]
    assert client.get_many(keys.tolist()) == [b"short", b"full"]
    assert client.get_many(keys[1:]) == [b"full"]
