# Depends on timing
"""Each restart with a full index raises the index limit, so an equal empty node is too small.

Clients fill the index until they get OOM, and the nodes restart; that repeats RESTART_COUNT times.
Node 0 then returns with an empty disk and unchanged settings. The control leaves out the restarts.
"""

import shutil

from harness import (
    Cluster,
    HarnessError,
    RespConnection,
    RespError,
    log_message,
    run_test,
    wait_until,
)

RESTART_COUNT = 6
KEYS_PER_COMMAND = 200
REBUILD_TIMEOUT_SECONDS = 60


def fill_index(cluster, first_tag):
    """Writes keys until 5 commands get OOM. Returns the next unused hash tag."""
    connection = RespConnection(cluster.get_port(1), timeout=30)
    refusal_count = 0
    for tag in range(first_tag, first_tag + 100000):
        reply = connection.execute_command(
            "MSET",
            *(
                item
                for index in range(KEYS_PER_COMMAND)
                for item in (b"{%d}%d" % (tag % 1000, tag * KEYS_PER_COMMAND + index), b"")
            ),
        )
        refusal_count += isinstance(reply, RespError) and reply.startswith("OOM")
        if refusal_count == 5:
            return tag + 1
    raise HarnessError("no command got OOM")


def check_rebuild_after_restarts(is_control):
    with Cluster(memory="64MiB", disk="512MiB") as cluster:
        cluster.start_cluster()
        next_tag = fill_index(cluster, 0)
        first_key_count = cluster.execute_command(1, "DBSIZE")
        for _ in range(RESTART_COUNT):
            if not is_control:
                cluster.stop_all_nodes()
                cluster.start_all_nodes()
            cluster.require_healthy()
            next_tag = fill_index(cluster, next_tag)
            key_count = cluster.execute_command(1, "DBSIZE")
            log_message(f"{key_count} keys, {key_count / first_key_count:.1%} of the first limit")

        cluster.require_healthy()
        cluster.stop_node(0)
        shutil.rmtree(cluster.get_node_directory(0))
        cluster.start_node(0)
        wait_until(lambda: not cluster.is_healthy(), 5)
        if wait_until(cluster.is_healthy, REBUILD_TIMEOUT_SECONDS):
            return None
        log_message(cluster.run_admin_command("status")[1], *cluster.read_log(0, 1))
        return (
            f"after {REBUILD_TIMEOUT_SECONDS} s, the empty node with equal settings lacks "
            f"replicas: {cluster.get_slot_counts()}; its peers had accepted {key_count} keys, "
            f"against {first_key_count} before their restarts"
        )


run_test(check_rebuild_after_restarts)
