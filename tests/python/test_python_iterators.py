"""An iterator that has failed never ends as if it were complete."""

import asyncio

import pytest
import slotkv

ITERATOR_FACTORIES = {
    "scan": lambda client, table, cut, timeout: client.scan(timeout=timeout),
    "scan_keys": lambda client, table, cut, timeout: client.scan_keys(timeout=timeout),
    "scan_rows": lambda client, table, cut, timeout: table.scan_rows(timeout=timeout),
    "read_changes": lambda client, table, cut, timeout: table.read_changes(cut, timeout=timeout),
}


@pytest.fixture(params=ITERATOR_FACTORIES)
def create_iterator(request):
    return ITERATOR_FACTORIES[request.param]


def test_iterator_does_not_end_after_a_timeout(client, table, pause_nodes, create_iterator):
    iterator = create_iterator(client, table, client.take_cut(), 0.05)
    with pause_nodes(), pytest.raises(slotkv.RequestTimeoutError):
        next(iterator)
    for _ in range(2):
        with pytest.raises(RuntimeError, match="earlier exception"):
            list(iterator)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_async_iterator_does_not_end_after_a_timeout(
    shared_cluster, table, pause_nodes, create_iterator, is_cancelled
):
    async def iterate():
        async with slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120) as client:
            iterator = create_iterator(client, await client.open_table(table.name),
                                       await client.take_cut(), None if is_cancelled else 0.05)
            error_type = asyncio.TimeoutError if is_cancelled else slotkv.RequestTimeoutError
            with pause_nodes(), pytest.raises(error_type):
                await asyncio.wait_for(anext(iterator), 0.05 if is_cancelled else None)
            with pytest.raises(RuntimeError, match="earlier exception"):
                await anext(iterator)

    asyncio.run(iterate())
