"""Writes of keys that are row keys, or that only resemble one."""

import hashlib

import numpy as np
import pytest
import redis
import slotkv
from test_python_tables import get_documented_key

ROW = np.ones((1, 4), np.float32)
ROW_LIKE_KEY = hashlib.md5(b"user:20841972").digest()


def test_raw_write_obeys_the_state_of_its_table(client, shared_cluster, table, table_name):
    key = get_documented_key(table, 1)
    stock_client = shared_cluster.connect_to_cluster()
    client.put(key, ROW.tobytes())
    client.publish([client.create_version(table_name, "float32", 4)])
    for write in (lambda: client.put(key, b"new"), lambda: client.delete(key)):
        with pytest.raises(slotkv.TableReplacedError):
            write()
    for command in (["SET", key, "new"], ["DEL", key], ["EXPIRE", key, 1], ["GETDEL", key]):
        with pytest.raises(redis.ResponseError, match="replaced table version"):
            stock_client.execute_command(*command)
    assert table.get_rows([1])[0].tolist() == ROW.tolist()

    client.drop_version(table)
    with pytest.raises(slotkv.TableDroppedError):
        client.put(key, b"new")
    with pytest.raises(redis.ResponseError, match="dropped table"):
        stock_client.set(key, "new")
    client.delete(key)
    assert client.get(key) is None


def test_key_pattern_reaches_a_key_that_resembles_a_row_key(cluster, tmp_path):
    (tmp_path / "password").write_text("cache-0123456789")
    credentials_path = tmp_path / "credentials.toml"
    credentials_path.write_text(
        f'[cache]\npassword_file = "{tmp_path}/password"\nwrite_keys = ["*"]'
    )
    cluster.programs.environment["SLOTKV_PASSWORD"] = "writer-0123456789"
    cluster.create(server_option=f"credentials_file={credentials_path}")
    with (slotkv.Client(cluster.seed, password="cache-0123456789", timeout=30) as client,
          slotkv.Client(cluster.seed, password="writer-0123456789", timeout=30) as writer):
        client.put(ROW_LIKE_KEY, b"without tables")
        writer.create_table("items", "float32", 4)
        writer.drop_table("items")
        assert client.get(ROW_LIKE_KEY) == b"without tables"
        client.put(ROW_LIKE_KEY, b"after a drop")
        assert client.get(ROW_LIKE_KEY) == b"after a drop"
