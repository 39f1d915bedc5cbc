"""`slotkv get`, `put` and `del`."""

import random

import pytest

from harness.programs import MAX_KEY_BYTES, MAX_VALUE_BYTES

NOT_FOUND_STATUS = 2


@pytest.mark.parametrize("value", ["a value", ""], ids=["text", "empty"])
def test_put_get_and_delete(shared_cluster, value):
    shared_cluster.run_cli("put", "key", value, stdin=b"not the value")
    assert shared_cluster.run_cli("get", "key").stdout == value.encode()
    for _ in range(2):
        shared_cluster.run_cli("del", "key")
        assert shared_cluster.run_cli("get", "key", expected_status=NOT_FOUND_STATUS).stdout == b""


def test_binary_key_and_value_match_other_clients(shared_cluster, tmp_path):
    key = b"\0\xff\n"
    value = random.Random(1).randbytes(MAX_VALUE_BYTES)
    shared_cluster.run_cli("put", "--hex-key", key.hex(), stdin=value)
    assert shared_cluster.connect_to_cluster().get(key) == value

    value_path = tmp_path / "value"
    value_path.write_bytes(value[::-1])
    shared_cluster.run_cli("put", "--hex-key", key.hex(), "--value-file", value_path)
    assert shared_cluster.run_cli("get", "--hex-key", key.hex()).stdout == value[::-1]


@pytest.mark.parametrize(
    "arguments, stdin, expected_error",
    [
        pytest.param(["kept"], bytes(MAX_VALUE_BYTES + 1), str(MAX_VALUE_BYTES), id="large_value"),
        pytest.param(["k" * (MAX_KEY_BYTES + 1), "v"], b"", str(MAX_KEY_BYTES), id="large_key"),
        pytest.param(["kept", "--value-file", "absent"], b"", "No such file", id="absent_file"),
        pytest.param(["kept", "--value-file", "."], b"", "Is a directory", id="directory"),
        pytest.param(["--hex-key", "kept", "v"], b"", "hexadecimal", id="invalid_hex_key"),
    ],
)
def test_invalid_put_writes_nothing(shared_cluster, arguments, stdin, expected_error):
    shared_cluster.run_cli("put", "kept", "original")
    result = shared_cluster.run_cli("put", *arguments, stdin=stdin, expected_status=1)
    assert expected_error in result.stderr
    assert shared_cluster.run_cli("get", "kept").stdout == b"original"


@pytest.mark.parametrize(
    "command",
    [["get", "key", "--timeout=1"], ["cluster", "status"],
     ["cluster", "wait-healthy", "--timeout=1"]],
    ids=["get", "status", "wait_healthy"],
)
def test_unreachable_seed_is_named(cluster, command):
    error = cluster.run_cli(*command, expected_status=1).stderr
    assert cluster.seed in error and "Connection refused" in error
