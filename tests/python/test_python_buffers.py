"""A call uses the contents that each buffer had when the caller provided it, and honors masks."""

import asyncio
import collections

import numpy as np
import pytest
import slotkv

ITEM_COUNT = 20
IDS = np.arange(ITEM_COUNT)
ROWS = np.arange(ITEM_COUNT * 4, dtype=np.float32).reshape(-1, 4)
VALUES = [b"value:%02d" % index for index in range(ITEM_COUNT)]


class BlockingAdapter:
    """Runs each coroutine method of `target` to completion."""

    def __init__(self, target):
        self._target = target

    def __getattr__(self, name):
        return lambda *arguments: asyncio.run(getattr(self._target, name)(*arguments))


class ArrayProvider:
    """Has only __array__(), which returns the result of `get_array`."""

    def __init__(self, get_array):
        self._get_array = get_array

    def __array__(self, dtype=None, copy=None):
        return self._get_array()


class RefillingSequence:
    """Returns each element of `array` in the same buffer."""

    def __init__(self, array):
        self._array = array
        self._buffer = np.empty_like(array[0])

    def __len__(self):
        return len(self._array)

    def __getitem__(self, index):
        self._buffer[...] = self._array[index]
        return self._buffer

    def list_providers(self):
        return [ArrayProvider(lambda index=index: self[index]) for index in range(len(self))]


class RefillingMapping(collections.UserDict):
    """Returns each value in the same buffer."""

    _buffer = bytearray()

    def __getitem__(self, key):
        self._buffer[:] = self.data[key]
        return self._buffer


def refill_buffer(values, wrap_buffer=lambda buffer: buffer):
    buffer = wrap_buffer(bytearray(len(values[0])))
    for value in values:
        buffer[:] = value
        yield buffer


@pytest.fixture
def async_client(shared_cluster):
    async_client = slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120)
    yield async_client
    asyncio.run(async_client.close())


@pytest.fixture(params=["blocking", "async"])
def any_client(request, client, async_client):
    return client if request.param == "blocking" else BlockingAdapter(async_client)


@pytest.fixture
def keys(table_name):
    return [f"{table_name}:{index:02}".encode() for index in range(ITEM_COUNT)]


ITEM_FACTORIES = {
    "values": lambda keys: zip(keys, refill_buffer(VALUES)),
    "keys": lambda keys: zip(refill_buffer(keys), VALUES),
    "memoryview": lambda keys: zip(keys, refill_buffer(VALUES, memoryview)),
    "pairs": lambda keys: [refill_buffer(pair) for pair in zip(keys, VALUES)],
    "mapping": lambda keys: RefillingMapping(zip(keys, VALUES)),
}


@pytest.mark.parametrize("case", ITEM_FACTORIES)
def test_put_many_copies_each_item(any_client, keys, case):
    any_client.put_many(ITEM_FACTORIES[case](keys))
    assert any_client.get_many(refill_buffer(keys)) == VALUES
    any_client.delete_many(refill_buffer(keys))
    assert not any(any_client.get_many(keys))


@pytest.mark.parametrize("case", ["iterator", "providers"])
def test_call_for_several_tables_copies_each_request(any_client, table, case):
    handles = [any_client.open_table(table.name)] * ITEM_COUNT
    ids, rows, collect = RefillingSequence(IDS), RefillingSequence(ROWS), iter
    if case == "providers":
        ids, rows, collect = ids.list_providers(), rows.list_providers(), list
    any_client.put_rows(collect(zip(handles, ids, rows)))
    np.testing.assert_array_equal(table.get_rows(IDS)[0], ROWS)
    results = any_client.get_rows(collect(zip(handles, ids)))
    np.testing.assert_array_equal([row for row, _ in results], ROWS)


@pytest.mark.parametrize("case", ["sequence", "providers"])
def test_elements_of_a_sequence_are_copied(table, case):
    ids, rows = RefillingSequence(IDS[:, None]), RefillingSequence(ROWS[:, None])
    if case == "providers":
        ids, rows = ids.list_providers(), rows.list_providers()
    table.put_rows(ids, rows)
    np.testing.assert_array_equal(table.get_rows(IDS)[0], ROWS)


def test_coroutines_copy_their_arguments_before_they_are_awaited(async_client, table, keys):
    async def gather_calls():
        await asyncio.gather(*map(async_client.put, refill_buffer(keys), refill_buffer(VALUES)))
        assert await asyncio.gather(*map(async_client.get, refill_buffer(keys))) == VALUES
        results = await asyncio.gather(*map(async_client.get_with_expiry, refill_buffer(keys)))
        assert [value for value, _ in results] == VALUES
        await asyncio.gather(*map(async_client.delete, refill_buffer(keys)))
        assert not any(await async_client.get_many(keys))

        async_table = await async_client.open_table(table.name)
        ids = RefillingSequence(IDS)
        await asyncio.gather(*map(async_table.put_rows, ids, RefillingSequence(ROWS)))
        results = await asyncio.gather(*map(async_table.get_rows, ids))
        np.testing.assert_array_equal([row for row, _ in results], ROWS)
        await asyncio.gather(*map(async_table.delete_rows, ids))
        assert not table.get_rows(IDS)[1].any()

    asyncio.run(gather_calls())


def test_invalid_argument_raises_when_the_coroutine_is_awaited(async_client):
    coroutine = async_client.put("key", 1)
    with pytest.raises(TypeError, match="value must be"):
        asyncio.run(coroutine)


def test_scans_copy_their_prefix_before_they_are_iterated(client, async_client, keys):
    async def collect_entries(scans):
        return [entry for scan in scans async for entry in scan]

    items = list(zip(keys[:2], VALUES))
    client.put_many(items)
    for name, expected_entries in [("scan", items), ("scan_keys", keys[:2])]:
        scans = list(map(getattr(client, name), refill_buffer(keys[:2])))
        assert [entry for scan in scans for entry in scan] == expected_entries
        scans = list(map(getattr(async_client, name), refill_buffer(keys[:2])))
        assert asyncio.run(collect_entries(scans)) == expected_entries


class InterfaceProvider:
    """Exposes a masked array through __array_interface__."""

    def __init__(self, array):
        self._array = array
        self.__array_interface__ = array.data.__array_interface__ | {"mask": ~array.mask}


MASK_WRAPPERS = {
    "__array__": lambda array: ArrayProvider(lambda: array),
    "nested __array__": lambda array: [ArrayProvider(lambda: array[0])],
    "__array_interface__": InterfaceProvider,
    "sequence": RefillingSequence,
}


@pytest.mark.parametrize("case", MASK_WRAPPERS)
def test_masked_elements_are_refused_through_every_protocol(table, case):
    def wrap_array(array, is_masked):
        return MASK_WRAPPERS[case](np.ma.array(array[None], mask=(array == 1) & is_masked))

    table.put_rows(wrap_array(IDS, False), wrap_array(ROWS, False))
    for method, arguments in [(table.put_rows, [wrap_array(IDS, True), -ROWS[None]]),
                              (table.put_rows, [IDS[None], wrap_array(ROWS + 1, True)]),
                              (table.delete_rows, [wrap_array(IDS, True)]),
                              (table.get_rows, [wrap_array(IDS, True)])]:
        with pytest.raises(ValueError, match="masked"):
            method(*arguments)
    np.testing.assert_array_equal(table.get_rows(IDS)[0], ROWS)


def test_masked_output_is_refused(table):
    with pytest.raises(ValueError, match="out has masked"):
        table.get_rows(IDS, out=np.ma.masked_all_like(ROWS))


def test_advice_for_an_object_array_of_vectors_works(table):
    rows = np.empty(ITEM_COUNT, object)
    rows[:] = list(ROWS.astype(np.float64))
    with pytest.raises(slotkv.SchemaMismatchError) as error:
        table.put_rows(IDS, rows)
    assert str(error.value).endswith("pass numpy.stack(rows).astype('float32')")
    table.put_rows(IDS, np.stack(rows).astype("float32"))
    np.testing.assert_array_equal(table.get_rows(IDS)[0], ROWS)
