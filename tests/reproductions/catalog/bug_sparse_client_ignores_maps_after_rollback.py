# Depends on timing
"""A client with a 2 s timeout and a call every 7 s follows the map after a rollback.

With --control, it calls continuously.
"""

import time

import slotkv
from bulk_helpers import restart_cluster, stop_cluster, take_cold_copy
from harness import IS_CONTROL_RUN, Cluster, log_message, require_condition, run_scenario

ITEMS = {f"key{index}": b"value" for index in range(300)}


def write_after_rollback():
    cluster = Cluster(3, memory="96MiB", disk="128MiB").start_cluster()
    client = cluster.create_client(timeout=10)
    roll_back = take_cold_copy(cluster)
    for _ in range(3):
        stop_cluster(cluster)
        restart_cluster(cluster)
    client.put_many(ITEMS)
    discarded_version = cluster.get_status()["version"]
    roll_back()
    result = cluster.run_command("move-slots", "--slots", "0-16383", "--to", 0)
    require_condition(result.returncode == 0 and cluster.wait_until_settled(), "the move failed")
    versions = f"map version {cluster.get_status()['version']}, formerly {discarded_version}"
    deadline = time.monotonic() + 25
    while time.monotonic() < deadline:
        try:
            client.put_many(ITEMS, timeout=2)
            return True, versions
        except slotkv.Error as error:
            log_message(last_error := repr(error))
        time.sleep(0 if IS_CONTROL_RUN else 5)
    return False, f"every call in 25 s got {last_error}; {versions}"


run_scenario(write_after_rollback)
