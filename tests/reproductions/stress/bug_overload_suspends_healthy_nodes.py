# Depends on timing
"""Uniform lookups overload the links of six healthy nodes, which have 36 to 41 Mbit/s.

The control run offers a quarter of that load. Needs root, for the network namespaces.
"""

import re

from harness import (
    IS_CONTROL_RUN,
    NetworkCluster,
    enter_network_namespace,
    log_message,
    read_bench_result,
    require_condition,
    run_scenario,
)

NODE_COUNT = 6
MIN_LINK_MEGABITS_PER_SECOND = 36
LOAD_SECONDS = 60


def check_suspensions():
    cluster = NetworkCluster(NODE_COUNT, disk="128MiB").start_cluster()
    cluster.load_keys(key_count=50_000)
    for node in range(NODE_COUNT):
        cluster.limit_egress(node, MIN_LINK_MEGABITS_PER_SECOND + node)
    earlier_changes = cluster.list_state_changes()
    exit_code, report = read_bench_result(
        cluster.start_bench(
            "run",
            "--allow-errors",
            duration_seconds=LOAD_SECONDS,
            zipf_exponent=0,
            follower_reads="off",
            rate=15_000 if IS_CONTROL_RUN else 60_000,
        )
    )
    require_condition(exit_code == 0, f"slotkv-bench exited with {exit_code}: {report['stderr']}")
    log_message(f"{report['lookups']['per_second']:.0f} lookups/s")
    changes = [line for line in cluster.list_state_changes() if line not in earlier_changes]
    print(*changes, sep="\n")
    nodes = re.findall(r"marked node (\d+) suspended", "\n".join(changes))
    return (
        not nodes,
        (
            f"{len(nodes)} suspensions of {len(set(nodes))} of {NODE_COUNT} healthy "
            f"nodes in {LOAD_SECONDS} s"
        ),
    )


enter_network_namespace()
run_scenario(check_suspensions)
