"""What the commit window saves for independent updates, and costs for writers that wait."""

import time
from collections.abc import Iterator
from dataclasses import replace

from benchmarks.deployment import Deployment
from benchmarks.fleet_machine import (DEFAULT_CORE_COUNT, TARGET_CORE_COUNT, create_generator,
                                      prepare_nodes)
from benchmarks.measurement import Measurement, measure_run
from benchmarks.operation_cost import measure_costs

READ_LEASE_IDLE_SECONDS = 10


def measure_commit_window(deployment: Deployment) -> Iterator[Measurement]:
    start_time = time.monotonic()
    prepare_nodes(deployment)
    for writer_count in (1, 16):
        yield measure_run(
            f"{writer_count} synchronous writers", deployment.describe(),
            deployment.generator.execute("run", rate=0, lookups_per_update=0, write_batch_size=1,
                                         threads=1, depth=writer_count))
    # The read leases of the clients that have loaded and verified the rows must have ended.
    time.sleep(max(0, start_time + READ_LEASE_IDLE_SECONDS - time.monotonic()))
    for mode in ("off", "auto"):
        for core_count in (TARGET_CORE_COUNT, DEFAULT_CORE_COUNT):
            generator = create_generator(deployment, core_count).override(follower_reads=mode)
            yield replace(measure_costs(deployment, generator),
                          variant=f"follower reads {mode}, 1/{core_count} of the load per core")
