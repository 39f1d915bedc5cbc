"""Keys and values as bytes, and the package's interface."""

import asyncio
import datetime
import inspect
import pickle
import re

import pytest
import slotkv
from harness.programs import MAX_BATCH_KEYS, MAX_KEY_BYTES, MAX_VALUE_BYTES, REPOSITORY, wait_until


def test_puts_gets_and_deletes(client, shared_cluster):
    assert client.get("clé") is None
    assert client.put("clé", "é") is True
    assert client.get(bytearray("clé".encode())) == "é".encode()
    assert shared_cluster.connect_to_cluster().get("clé") == "é".encode()
    client.put(b"", memoryview(b"a-b-c")[::2])
    assert client.get(b"") == b"abc"
    assert client.delete("clé") and client.delete("clé")
    assert client.get("clé") is None


def test_batches_keep_order_and_sizes(client):
    values = {b"empty": b"", b"\0\xff": b"\0", b"large": b"x" * MAX_VALUE_BYTES}
    client.put_many(values)
    keys = [*values, b"absent", b"large"]
    assert client.get_many(iter(keys)) == [values.get(key) for key in keys]
    client.put_many([("twice", "first"), ("twice", "last")])
    client.delete_many(values)
    assert client.get_many([*values, "twice"]) == [None, None, None, b"last"]
    client.put_many({})
    assert client.get_many([]) == []


def test_refuses_wrong_arguments(client):
    for function, arguments in [
        (client.get, [1]), (client.put, ["key", None]), (client.get_many, ["key"]),
        (client.delete_many, [b"key"]), (client.put_many, [["kv"]]),
        (client.put_many, [{"unwritten": "value", "key": 1}]),
    ]:
        with pytest.raises(TypeError, match="must be"):
            function(*arguments)
    for options in [{"ttl": 0}, {"ttl": float("nan")}, {"timeout": -1},
                    {"ttl": 1, "keep_ttl": True}, {"if_absent": True, "if_equal": b""}]:
        with pytest.raises(ValueError, match=next(iter(options))):
            client.put("unwritten", "value", **options)
    assert client.get("unwritten") is None


def test_limit_error_has_status_of_each_item(client):
    with pytest.raises(slotkv.InvalidRequestError, match="1024 bytes.*index 1") as raised:
        client.put_many({"short": "value", "k" * (MAX_KEY_BYTES + 1): "value"})
    error = pickle.loads(pickle.dumps(raised.value))
    assert error.statuses.tolist() == [slotkv.Status.OK, slotkv.Status.KEY_TOO_LARGE]
    assert client.get("short") == b"value"
    with pytest.raises(slotkv.InvalidRequestError, match="65536 keys"):
        client.get_many(["key"] * (MAX_BATCH_KEYS + 1))


def test_conditions(client):
    assert not client.put("lock", "a", if_present=True)
    assert client.put("lock", "", if_absent=True)
    assert not client.put("lock", "b", if_absent=True)
    assert client.put("lock", "c", if_equal="")
    assert not client.put("lock", "d", if_equal="")
    assert not client.delete("lock", if_equal="d")
    assert client.delete("lock", if_equal="c")
    assert client.get("lock") is None


def test_time_to_live(client):
    client.put("session", "a", ttl=datetime.timedelta(days=2))
    _, expiry_time = client.get_with_expiry("session")
    assert (expiry_time - datetime.datetime.now(datetime.timezone.utc)).days in (1, 2)
    client.put("session", "b", keep_ttl=True)
    assert client.get_with_expiry("session") == (b"b", expiry_time)
    client.put("session", "c")
    assert client.get_with_expiry("session") == (b"c", None)
    client.put_many({"session": "d"}, ttl=0.0001)
    wait_until(lambda: client.get_with_expiry("session") == (None, None))


def test_scans_by_prefix(client):
    values = {f"scan:{index}".encode(): str(index).encode() for index in range(1000)}
    client.put_many(values | {b"scan": b"other"})
    assert dict(client.scan("scan:")) == values
    assert set(client.scan_keys(b"scan:")) == set(values)


def test_follower_reads_return_latest_values(shared_cluster):
    with pytest.raises(ValueError, match="all_slots"):
        slotkv.Client(shared_cluster.seed, follower_reads="all")
    keys = [f"follower:{index}" for index in range(100)]
    with slotkv.Client(shared_cluster.seed, password="", follower_reads="all_slots") as client:
        for value in (b"first", b"second", b"third"):
            client.put_many(dict.fromkeys(keys, value))
            assert client.get_many(keys) == [value] * len(keys)


def test_async_client(shared_cluster):
    client = slotkv.AsyncClient(shared_cluster.seed, password="")
    values = {f"async:{index}".encode(): bytes(index) for index in range(500)}

    async def write_values():
        assert all(await asyncio.gather(*(client.put(*item) for item in values.items())))

    async def read_and_delete_values():
        async with client:
            assert await asyncio.gather(*map(client.get, values)) == list(values.values())
            assert {key: value async for key, value in client.scan("async:")} == values
            await client.delete_many(values)
            await client.put_many({"async:new": "value"})
            assert not await client.delete("async:new", if_equal="other")
            assert [key async for key in client.scan_keys("async:")] == [b"async:new"]
            assert await client.get_many(["async:new", "async:0"]) == [b"value", None]
            assert await client.get_with_expiry("async:new") == (b"value", None)
            assert await client.get_many([]) == []
        with pytest.raises(slotkv.ClientClosedError):
            await client.get("key")

    asyncio.run(write_values())
    asyncio.run(read_and_delete_values())


def test_connect_error_names_the_cause():
    with pytest.raises(slotkv.ConnectError, match="no-port"):
        slotkv.Client("no-port", timeout=0.1)
    with pytest.raises(TypeError) as raised:
        slotkv.Client([("127.0.0.1", 1)], password="secret")
    assert "secret" not in str(raised.value)


@pytest.mark.parametrize(
    "classes", [(slotkv.Client, slotkv.AsyncClient), (slotkv.Table, slotkv.AsyncTable)]
)
def test_async_classes_have_the_same_parameters(classes):
    blocking_methods, async_methods = (
        {name: str(inspect.signature(method).parameters).replace("AsyncTable", "Table")
         for name, method in inspect.getmembers(cls, inspect.isfunction) if name[0] != "_"}
        for cls in classes
    )
    assert blocking_methods == async_methods


def test_statuses_match_the_header():
    header = (REPOSITORY / "include/slotkv/client.h").read_text()
    enumerators = re.search(r"enum class Status.*?};", header, re.DOTALL)[0]
    names = re.findall(r"^  k(\w+),", enumerators, re.MULTILINE)
    assert {status.value: status.name.title().replace("_", "") for status in slotkv.Status} == dict(
        enumerate(names)
    )


def test_stubs_match_the_native_module():
    """Executes the stub file. mypy's stubtest cannot read the signatures of pybind11's methods."""
    stubs = {}
    source = (REPOSITORY / "python/slotkv/_native.pyi").read_text()
    exec("from __future__ import annotations\n" + source, stubs)
    native = vars(slotkv._native)

    def list_public_names(namespace):
        return {name for name in namespace if name[0] != "_"}

    def check_function(stub, function):
        signature_line = function.__doc__.splitlines()[0]
        parameter_count = len(re.findall(r"\b(?:self|arg\d+): ", signature_line))
        assert parameter_count == len(inspect.signature(stub).parameters), signature_line

    declared_names = re.findall(r"^(?:class |def )?([A-Za-z]\w*)[(:]", source, re.MULTILINE)
    assert set(declared_names) == list_public_names(native)
    for name in declared_names:
        if inspect.isfunction(stubs.get(name)):
            check_function(stubs[name], native[name])
        elif inspect.isclass(stubs.get(name)):
            assert list_public_names(dir(stubs[name])) == list_public_names(dir(native[name]))
            for method_name, stub in inspect.getmembers(stubs[name], inspect.isfunction):
                check_function(stub, getattr(native[name], method_name))
