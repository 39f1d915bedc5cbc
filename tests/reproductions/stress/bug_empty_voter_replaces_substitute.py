# Depends on timing
"""Node 1 crashes and returns with an empty disk while node 0 replays a short log.

The control run keeps node 1 down.
"""

import binascii
import itertools
import time

import numpy as np
import slotkv
from harness import IS_CONTROL_RUN, Cluster, require_condition, run_scenario, wait_until

BATCH_COUNT = 40
MISSED_BATCH_COUNT = 3
BATCH_ROW_COUNT = 100_000
MAX_OUTAGE_SECONDS = 10


def list_slot_keys():
    keys = {}
    for index in itertools.count():
        key = b"probe%d" % index
        keys.setdefault(binascii.crc_hqx(key, 0) % 16384, key)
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


def check_outage():
    keys = list_slot_keys()
    cluster = Cluster(3, memory="384MiB", disk="1000MiB").start_cluster()
    client = cluster.create_client(timeout=60)
    table = client.create_table("users", "float32", 16)
    rows = np.ones((BATCH_ROW_COUNT, 16), np.float32)
    for index in range(BATCH_COUNT):
        if index == BATCH_COUNT - MISSED_BATCH_COUNT:
            cluster.stop_nodes(0)
        table.put_rows(np.arange(BATCH_ROW_COUNT) + index * BATCH_ROW_COUNT, rows)
    start_and_register(cluster, 0)
    require_condition(
        cluster.get_slot_counts(cluster.get_status(2)).get("degraded", 0) > 10_000,
        "node 0 has caught up too early",
    )
    cluster.stop_nodes(1)
    start_time = time.monotonic()
    if not IS_CONTROL_RUN:
        cluster.erase_node(1)
        time.sleep(0.3)
        start_and_register(cluster, 1)
    while keys and time.monotonic() < start_time + 70:
        try:
            client.put_many(dict.fromkeys(keys, "value"), timeout=2)
            keys = []
        except slotkv.RequestError as error:
            keys = [key for key, status in zip(keys, error.statuses) if status != slotkv.Status.OK]
    duration = time.monotonic() - start_time
    return duration < MAX_OUTAGE_SECONDS, f"slots refused puts for {duration:.1f} s after the crash"


run_scenario(check_outage)
