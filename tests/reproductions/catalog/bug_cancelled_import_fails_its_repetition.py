# Depends on timing
"""The repetition of a cancelled import completes.

etcd pauses for about 1 s. An asynchronous import is cancelled meanwhile, and is repeated at once.
With --control, the repetition starts 1 s after the pause.
"""

import asyncio
import signal

import numpy as np
import slotkv
from harness import IS_CONTROL_RUN, Cluster, require_condition, run_scenario

BATCHES = [np.ones((10, 4), np.float32)] * 5


async def repeat_import(cluster):
    (etcd,) = cluster.etcd_members.values()
    async with slotkv.AsyncClient(cluster.get_address(0), spin_duration=0) as client:
        await client.create_table("other", "float32", 4)
        await asyncio.sleep(1)
        etcd.send_signal(signal.SIGSTOP)
        asyncio.get_running_loop().call_later(1, etcd.send_signal, signal.SIGCONT)
        task = asyncio.ensure_future(client.import_batches("items", BATCHES))
        await asyncio.wait([task], timeout=0.5)
        require_condition(task.cancel(), "the first import has ended without etcd")
        await asyncio.sleep(1.5 if IS_CONTROL_RUN else 0.1)
        try:
            await client.import_batches("items", BATCHES)
        except (ValueError, slotkv.Error) as error:
            return False, f"the repetition raises {error!r}"
        return True, "the repetition has completed"


run_scenario(lambda: asyncio.run(repeat_import(Cluster(3, memory="96MiB").start_cluster())))
