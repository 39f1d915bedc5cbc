# Depends on timing
"""Node 1 crashes and restarts while node 0 catches up. Nodes 1 and 2 have every write.

All slots must serve within a few seconds of node 1's return. With --control, node 0 stays down.
"""

import itertools
import time

import numpy as np
import slotkv
from harness import (
    IS_CONTROL_RUN,
    Cluster,
    compute_slot,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)

BATCH_COUNT = 50
BATCH_ROW_COUNT = 100_000
MAX_OUTAGE_DURATION = 10


def list_slot_keys():
    keys = {}
    for index in itertools.count():
        keys.setdefault(compute_slot(f"probe{index}"), f"probe{index}")
        if len(keys) == 16384:
            return list(keys.values())


def start_and_register(cluster, node):
    def get_incarnation():
        return cluster.get_status(2).get("nodes", [{}] * 3)[node].get("incarnation", 0)

    incarnation = wait_until(get_incarnation, 10)
    cluster.start_node(node)
    require_condition(
        wait_until(lambda: get_incarnation() > incarnation, 40), f"node {node} did not register"
    )


def run_test():
    keys = list_slot_keys()
    cluster = Cluster(3, memory="384MiB", disk="1200MiB").start_cluster()
    client = cluster.create_client(timeout=60)
    table = client.create_table("users", "float32", 16)
    cluster.stop_nodes(0)
    rows = np.ones((BATCH_ROW_COUNT, 16), np.float32)
    for index in range(BATCH_COUNT):
        table.put_rows(np.arange(BATCH_ROW_COUNT) + index * BATCH_ROW_COUNT, rows)
    if not IS_CONTROL_RUN:
        start_and_register(cluster, 0)
        time.sleep(0.3)
        require_condition(
            cluster.get_slot_counts(2).get("degraded", 0) > 10_000, "node 0 has caught up too early"
        )
    cluster.stop_nodes(1)
    time.sleep(1)
    start_and_register(cluster, 1)
    return_time, late_slot_count = time.monotonic(), 0
    while keys and time.monotonic() < return_time + 70:
        try:
            client.put_many(dict.fromkeys(keys, "value"), timeout=2)
            keys = []
        except slotkv.RequestError as error:
            keys = [key for key, status in zip(keys, error.statuses) if status != slotkv.Status.OK]
        if time.monotonic() > return_time + MAX_OUTAGE_DURATION:
            late_slot_count = max(late_slot_count, len(keys))
        log_message(f"{len(keys)} slots have accepted no put yet")
    duration = time.monotonic() - return_time
    if late_slot_count > 0:
        return (
            False,
            (
                f"{late_slot_count} slots refused puts {MAX_OUTAGE_DURATION} s after both of "
                f"their voters were up; the outage lasted {duration:.0f} s from then"
            ),
        )
    return True, f"every slot accepted a put {duration:.1f} s after node 1 had registered"


run_scenario(run_test)
