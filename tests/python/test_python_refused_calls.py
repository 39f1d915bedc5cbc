"""An asynchronous call that fails its validation keeps nothing alive."""

import asyncio
import gc

import numpy as np
import pytest
import slotkv


def count_futures():
    gc.collect()
    return sum(type(value) is asyncio.Future for value in gc.get_objects())


def test_refused_update_releases_its_future(shared_cluster, table_name):
    async def count_leaked_futures():
        async with slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120) as client:
            table = await client.create_table(table_name, "float32", 4, optimizer=slotkv.Sgd())
            initial_count = count_futures()
            for _ in range(10):
                with pytest.raises(ValueError, match="finite"):
                    await table.add_rows([1], np.full((1, 4), np.nan, np.float32))
            return count_futures() - initial_count

    assert asyncio.run(count_leaked_futures()) <= 0
