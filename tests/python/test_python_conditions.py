"""Arguments of single-key writes that could be misread."""

import asyncio

import numpy as np
import pytest
import slotkv
from harness.known_bugs import expect_known_bug, mark_known_bug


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


@mark_known_bug("only bytes, bytearray and memoryview count as bytes-like")
def test_array_is_a_bytes_like_value(client):
    value = np.float32([1, 2])
    with expect_known_bug(TypeError, match="must be bytes"):
        client.put("array", value)
    assert client.get("array") == value.tobytes()
