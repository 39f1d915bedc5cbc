# Depends on timing
"""A3: in `client_clock` mode, a client that reads from all nodes every 0.6 s waits for a failover.

With --control, it reads every 0.1 s. Requires root, for the nodes' boot IDs.
"""

import statistics
import time

import slotkv
from harness import Cluster, log_message, run_test

MAX_GET_SECONDS, KILL_LEAD_SECONDS = 0.2, 0.03


def test_get_after_crash(is_control):
    interval, keys, durations = (
        0.1 if is_control else 0.6,
        [f"key{index}" for index in range(60)],
        [],
    )
    with Cluster(
        3, memory="64MiB", disk="64MiB", has_own_boot_ids=True, read_mode="client_clock"
    ) as cluster:
        for node in range(3):
            with slotkv.Client(cluster.list_seeds(), spin_duration=0) as client:
                client.put_many({key: b"value" for key in keys})
                for _ in range(int(4 / interval)):
                    client.get_many(keys)
                    time.sleep(interval)
                cluster.stop_node(node)
                time.sleep(KILL_LEAD_SECONDS)
                start_time = time.monotonic()
                if client.get_many(keys) != [b"value"] * len(keys):
                    raise RuntimeError("get_many returned an unexpected value")
                durations.append(time.monotonic() - start_time)
            log_message(f"node {node} killed; get_many took {durations[-1]:.3f} s")
            cluster.start_node(node)
            time.sleep(1)
            if not cluster.wait_until_settled():
                raise RuntimeError(f"node {node} did not rejoin")
    if (median := statistics.median(durations)) > MAX_GET_SECONDS:
        return (
            f"the first get after a leader's crash took {median:.2f} s (median); expected about"
            " 0.03 s"
        )


run_test(test_get_after_crash)
