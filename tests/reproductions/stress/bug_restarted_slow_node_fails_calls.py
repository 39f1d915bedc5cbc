# Depends on timing
"""One of four nodes gets 5% of a processor. It is suspended, and then restarts, still as slow.

A separate native client times its calls beside the main job. The control run omits the restart.
"""

import signal
import threading
import time

import slotkv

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

THROTTLE = {"run_seconds": 0.005, "stop_seconds": 0.095}
OBSERVATION_SECONDS = 35
MAX_CALL_SECONDS = 4


class CallTimer:
    """Repeats `call` in a thread, and records its longest duration and its errors."""

    def __init__(self, call):
        self.max_seconds, self.errors, self.is_stopped = 0, [], False
        self.thread = threading.Thread(target=self.run_thread, args=(call,), daemon=True)
        self.thread.start()

    def run_thread(self, call):
        while not self.is_stopped:
            start_time = time.monotonic()
            try:
                call()
            except slotkv.Error as error:
                self.errors.append(type(error).__name__)
            self.max_seconds = max(self.max_seconds, time.monotonic() - start_time)
            time.sleep(0.05)

    def stop_timer(self):
        self.is_stopped = True
        self.thread.join()


def check_calls():
    cluster = Cluster(4, disk="128MiB").start_cluster()
    cluster.load_keys(key_count=50_000)
    bench = cluster.start_bench("run", "--allow-errors", duration_seconds=600, rate=25_000)
    time.sleep(4)
    controller = cluster.get_status()["controller"]
    slow_node = (controller + 2) % cluster.node_count
    throttle = CpuThrottle(cluster.nodes[slow_node], **THROTTLE)
    require_condition(
        wait_until(
            lambda: cluster.get_status(controller)["nodes"][slow_node]["state"] == "suspended", 25
        ),
        f"node {slow_node} was not suspended",
    )
    time.sleep(4)
    client = cluster.create_client()
    rows = {b"row%d" % index: b"value" for index in range(100)}
    timers = {
        "get": CallTimer(lambda: client.get_many(list(rows))),
        "put": CallTimer(lambda: client.put_many(rows)),
    }
    if not IS_CONTROL_RUN:
        throttle.stop_throttle()
        cluster.stop_nodes(slow_node)
        cluster.start_node(slow_node)
        throttle = CpuThrottle(cluster.nodes[slow_node], **THROTTLE)
    for _ in range(OBSERVATION_SECONDS // 5):
        time.sleep(5)
        log_message(cluster.describe_status())
    throttle.stop_throttle()
    for timer in timers.values():
        timer.stop_timer()
    bench.send_signal(signal.SIGINT)
    exit_code, report = read_bench_result(bench)
    require_condition(exit_code == 0, f"slotkv-bench exited with {exit_code}: {report['stderr']}")
    bench_errors = {kind: report[kind]["errors"] for kind in ("lookups", "updates")}
    is_promise_kept = not any(bench_errors.values()) and all(
        timer.max_seconds < MAX_CALL_SECONDS and not timer.errors for timer in timers.values()
    )
    return is_promise_kept, "; ".join(
        [
            *(
                f"the slowest {name} took {timer.max_seconds:.1f} s, errors {timer.errors}"
                for name, timer in timers.items()
            ),
            f"the main job had the errors {bench_errors}",
        ]
    )


run_scenario(check_calls)
