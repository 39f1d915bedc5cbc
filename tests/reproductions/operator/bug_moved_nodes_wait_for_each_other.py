"""Starts all nodes once on wrong, empty directories, and kills them. Then starts them on their
intact directories and on new addresses, as pods get.

With --cold-copy, the nodes instead restart once after a cold copy, are killed, and start from that
copy. With --control, the nodes keep their addresses.
"""

import signal
import subprocess
import sys

from harness import (
    BASE_PORT,
    IS_CONTROL_RUN,
    Cluster,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)

NODES = range(3)
KEYS = [f"key{index}" for index in range(500)]
TIMEOUT_SECONDS = 60


def check_restart():
    cluster = Cluster(memory="128MiB").start_cluster()
    with cluster.create_client() as client:
        client.put_many({key: "value" for key in KEYS})
    cluster.stop_nodes(*NODES, signal_number=signal.SIGTERM)
    for node in NODES:
        other_directory = cluster.directory / f"other{node}"
        if "--cold-copy" in sys.argv:
            subprocess.run(
                ["cp", "-a", "--reflink=never", cluster.get_data_directory(node), other_directory],
                check=True,
            )
        cluster.start_node(node, data_directory=other_directory)
    require_condition(
        wait_until(lambda: all(cluster.get_status(node).get("registered") for node in NODES), 30),
        "the nodes did not register",
    )
    cluster.stop_nodes(*NODES)

    for node in NODES:
        cluster.start_node(
            node,
            data_directory=cluster.get_data_directory(node),
            port=BASE_PORT + node + (0 if IS_CONTROL_RUN else 8),
        )
    if not cluster.wait_until_settled(TIMEOUT_SECONDS):
        for node in NODES:
            log_message(*cluster.read_log(node, 1))
        cluster.run_command("force-recover", "--accept-data-loss", "--stopped-nodes", "0,1,2")
        if not cluster.wait_until_settled(15):
            return (
                f"no slot served {TIMEOUT_SECONDS} s after all nodes started with their disks, "
                f"or after force-recover; slots: {cluster.get_slot_counts(0)}"
            )
    with cluster.create_client() as client:
        missing_count = client.get_many(KEYS).count(None)
    return f"{missing_count} keys are missing" if missing_count else None


run_scenario(check_restart)
