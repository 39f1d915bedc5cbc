"""A slot with 600,000 mostly uncached keys moves to a new node under 20,000 updates/s.

The control run has the same load, and moves nothing.
"""

import signal
import time

from harness import (
    IS_CONTROL_RUN,
    Cluster,
    log_message,
    read_bench_result,
    require_condition,
    run_scenario,
    wait_until,
)

MAX_UPDATE_SECONDS = 5
NEW_NODE = 3


def check_update_latency():
    cluster = Cluster(3, memory="96MiB", disk="448MiB").start_cluster()
    cluster.load_keys(
        key_count=600_000, key_shape="hash-tag", value_min_bytes=200, value_max_bytes=300
    )
    cluster.start_node(NEW_NODE)
    require_condition(
        wait_until(lambda: len(cluster.get_status()["nodes"]) == 4, 30),
        f"node {NEW_NODE} did not register",
    )
    bench = cluster.start_bench(
        "run",
        "--allow-errors",
        duration_seconds=600,
        rate=40_000,
        lookups_per_update=2,
        zipf_exponent=0.5,
    )
    time.sleep(3)
    if IS_CONTROL_RUN:
        time.sleep(30)
    else:
        cluster.run_command("drain", "--node", 0, timeout=80)
    bench.send_signal(signal.SIGINT)
    exit_code, report = read_bench_result(bench)
    require_condition(exit_code == 0, f"slotkv-bench exited with {exit_code}: {report['stderr']}")
    lookup_seconds, update_seconds = (
        report[kind]["latency_us"]["max"] / 1e6 for kind in ("lookups", "updates")
    )
    log_message(f"the slowest lookup took {lookup_seconds:.2f} s")
    return (
        update_seconds < MAX_UPDATE_SECONDS,
        (
            f"the slowest update took {update_seconds:.1f} s; "
            f"{report['updates']['per_second']:.0f} of 20,000 updates/s were served"
        ),
    )


run_scenario(check_update_latency)
