# Depends on timing
"""One of six nodes runs for 20 ms in every 220 ms, under 6,000 lookups/s and 400 updates/s.

The control run has a shorter delay: the node runs for 10 ms in every 100 ms.
"""

import signal
import time

from harness import (
    IS_CONTROL_RUN,
    Cluster,
    CpuThrottle,
    log_message,
    read_bench_result,
    require_condition,
    run_scenario,
    wait_until,
)

DETECTION_TIMEOUT = 60


def check_detection():
    cluster = Cluster(6, disk="128MiB").start_cluster()
    cluster.load_keys(key_count=20_000)
    bench = cluster.start_bench("run", "--allow-errors", duration_seconds=600, rate=6000)
    time.sleep(12)  # The initial load counts as a high load for 10 s.
    controller = cluster.get_status()["controller"]
    slow_node = (controller + 1) % cluster.node_count
    CpuThrottle(cluster.nodes[slow_node], *((0.01, 0.09) if IS_CONTROL_RUN else (0.02, 0.2)))
    start_time = time.monotonic()
    is_detected = wait_until(
        lambda: cluster.get_status(controller)["nodes"][slow_node]["state"] != "up",
        DETECTION_TIMEOUT,
    )
    duration = time.monotonic() - start_time
    log_message("problems:", cluster.get_status(controller)["problems"])
    bench.send_signal(signal.SIGINT)
    exit_code, report = read_bench_result(bench)
    require_condition(exit_code == 0, f"slotkv-bench exited with {exit_code}: {report['stderr']}")
    if is_detected:
        return True, f"node {slow_node} lost its votes after {duration:.1f} s"
    return (
        False,
        (
            f"node {slow_node} still votes after {duration:.0f} s; the updates' p99 is "
            f"{report['updates']['latency_us']['p99'] / 1000:.0f} ms"
        ),
    )


run_scenario(check_detection)
