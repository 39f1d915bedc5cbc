"""A node returns empty while lookups queue for flash on a saturated machine.

The cluster shares two processors with eight busy processes. The control run has the same
processes and the same closed loop, but its lookups go to 20,000 keys, which are cached.
"""

import os
import signal
import time

from harness import (
    IS_CONTROL_RUN,
    Cluster,
    log_message,
    read_bench_result,
    require_condition,
    run_scenario,
)

BUSY_PROCESS_COUNT = 8
REBUILD_TIMEOUT = 45
EMPTY_NODE = 3


def check_rebuild():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    cluster = Cluster(4, memory="96MiB", disk="512MiB").start_cluster()
    cluster.load_keys(key_count=600_000)
    skew = {"hot_share": 1, "hot_key_count": 20_000} if IS_CONTROL_RUN else {"zipf_exponent": 0}
    bench = cluster.start_bench("run", "--allow-errors", duration_seconds=600, depth=32, **skew)
    time.sleep(3)
    for _ in range(BUSY_PROCESS_COUNT):
        cluster.spawn_process(["sh", "-c", "while :; do :; done"], "busy")
    cluster.stop_nodes(EMPTY_NODE)
    cluster.erase_node(EMPTY_NODE)
    cluster.start_node(EMPTY_NODE)
    start_time = time.monotonic()
    time.sleep(5)
    is_healthy = cluster.wait_until_settled(REBUILD_TIMEOUT - 5, "healthy")
    text = f"after {time.monotonic() - start_time:.0f} s: {cluster.describe_status()}"
    bench.send_signal(signal.SIGINT)
    exit_code, report = read_bench_result(bench)
    require_condition(exit_code == 0, f"slotkv-bench exited with {exit_code}: {report['stderr']}")
    log_message(
        f"{report['lookups']['per_second']:.0f} lookups/s, p99 of",
        f"{report['lookups']['latency_us']['p99'] / 1000:.0f} ms",
    )
    return bool(is_healthy), text


run_scenario(check_rebuild)
