# Depends on timing
"""A3: a native get that starts 0.2 s after a leader's crash must not wait for the failover.

With --control, the client also reads during those 0.2 s, before the crashed node is marked down.
"""

import statistics
import time

import slotkv
from harness import Cluster, log_message, run_test

IDLE_SECONDS, MAX_GET_SECONDS, TRIAL_COUNT = 0.2, 0.3, 5


def measure_slowest_get(client, keys, duration):
    deadline, slowest = time.monotonic() + duration, 0
    while time.monotonic() < deadline:
        start = time.monotonic()
        if client.get_many(keys) != [b"value"] * len(keys):
            raise RuntimeError("get_many returned an unexpected value")
        slowest = max(slowest, time.monotonic() - start)
        time.sleep(0.003)
    return slowest


def test_get_after_crash(is_control):
    keys, durations = [f"key{index}" for index in range(100)], []
    # `lease` is the default without a hypervisor, and has none of the exceptions of `client_clock`.
    with (
        Cluster(3, memory="128MiB", read_mode="lease") as cluster,
        slotkv.Client(cluster.list_seeds(), spin_duration=0) as client,
    ):
        client.put_many({key: b"value" for key in keys})
        for trial in range(TRIAL_COUNT):
            node = trial % 3
            measure_slowest_get(client, keys, 1)
            if node not in {cluster.find_replicas(key)[0] for key in keys}:
                raise RuntimeError(f"node {node} leads none of the keys")
            cluster.stop_node(node)
            if not is_control:
                time.sleep(IDLE_SECONDS)
            durations.append(measure_slowest_get(client, keys, 1.2))
            log_message(f"node {node} killed; slowest get {durations[-1]:.3f} s")
            cluster.start_node(node)
            time.sleep(1)
            if not cluster.wait_until_settled():
                raise RuntimeError(f"node {node} did not rejoin")
    median = statistics.median(durations)
    if median > MAX_GET_SECONDS:
        return (
            f"the first get {IDLE_SECONDS} s after a leader's crash took {median:.2f} s (median of"
            f" {TRIAL_COUNT}); expected about 0.03 s"
        )
    return None


run_test(test_get_after_crash)
