"""A node with a full index does not start after `disk` is raised from 4 GiB to 80 GiB.

The partition files are sparse; the test needs about 3 GB of real disk space.
The control restarts the node with its former `disk`.
"""

from harness import (
    Cluster,
    HarnessError,
    RespConnection,
    RespError,
    log_message,
    run_test,
    signal,
    wait_until,
)

FIRST_DISK, LARGER_DISK = "4GiB", "80GiB"
KEYS_PER_COMMAND = 1000
COMMANDS_PER_PIPELINE = 10


def fill_index(cluster):
    """Writes keys until a node refuses them with OOM. Returns the count of stored keys."""
    connection = RespConnection(cluster.get_port(0), timeout=30)
    key_count = 0
    for first_tag in range(0, 100000, COMMANDS_PER_PIPELINE):
        replies = connection.execute_pipeline(
            [
                [
                    "MSET",
                    *(
                        item
                        for index in range(KEYS_PER_COMMAND)
                        for item in (b"{%d}%d" % (tag, index), b"")
                    ),
                ]
                for tag in range(first_tag, first_tag + COMMANDS_PER_PIPELINE)
            ]
        )
        key_count += KEYS_PER_COMMAND * replies.count("OK")
        if any(isinstance(reply, RespError) and reply.startswith("OOM") for reply in replies):
            return key_count
    raise HarnessError(f"no OOM after {key_count} keys")


def check_start_with_larger_disk(is_control):
    with Cluster(memory="416MiB", disk=FIRST_DISK) as cluster:
        cluster.start_cluster()
        key_count = fill_index(cluster)
        log_message(
            f"{key_count} keys fill {cluster.get_info(0)['fullest_index_percent']}% of the index"
        )
        cluster.stop_node(0, signal.SIGTERM)
        cluster.start_node(0, disk=FIRST_DISK if is_control else LARGER_DISK)
        wait_until(lambda: not cluster.is_running(0) or cluster.is_healthy(), 60)
        if not cluster.is_running(0):
            return (
                f"with disk = {LARGER_DISK} instead of {FIRST_DISK}, node 0 exits with "
                f"{cluster.nodes[0].returncode}: {cluster.read_log(0, 1)[0]}"
            )
        cluster.require_healthy(10)
        return None


run_test(check_start_with_larger_disk)
