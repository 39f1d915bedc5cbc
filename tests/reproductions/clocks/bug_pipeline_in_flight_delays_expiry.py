# Depends on timing
"""All nodes are killed with pipelined `SET ... EX` in flight. Only the leader reboots.

docs/client.md bounds the expiry delay of other keys by 0.3 s. With --control, 8 puts are in flight
instead of about 950. Requires root, for the nodes' boot IDs.
"""

import os
import signal
import time
import uuid

from harness import Cluster, encode_command, log_message, run_test

TRIAL_COUNT = 6
CONNECTION_COUNT, DOWNTIME_SECONDS, TIME_TO_LIVE_SECONDS, MAX_DELAY_SECONDS = (
    int(os.environ.get("CONNECTION_COUNT", 8)),
    8,
    4,
    1,
)


def run_trial(is_control):
    pipeline_length = 1 if is_control else int(os.environ.get("PIPELINE_LENGTH", 2000))
    with Cluster(
        3,
        memory=os.environ.get("MEMORY", "64MiB"),
        cores=os.environ.get("CORES", 1),
        has_own_boot_ids=True,
    ) as cluster:
        leader, followers = 0, (1, 2)
        tags = [
            tag
            for tag in (f"{{t{index}}}" for index in range(60))
            if cluster.find_replicas(tag)[0] == leader
        ][:8]
        for tag in tags:
            if (
                cluster.execute_command(
                    leader, "SET", f"{tag}lease", "holder", "EX", TIME_TO_LIVE_SECONDS
                )
                != "OK"
            ):
                raise RuntimeError("SET failed before the fault")
        expiry_time = time.monotonic() + TIME_TO_LIVE_SECONDS
        connections = [cluster.connect_to_node(leader) for _ in range(CONNECTION_COUNT)]
        pipelines = [
            b"".join(
                encode_command(
                    "SET",
                    f"{tags[(client + index) % len(tags)]}{client}_{index}",
                    "v" * int(os.environ.get("VALUE_BYTES", 100)),
                    "EX",
                    3600,
                )
                for index in range(pipeline_length)
            )
            for client in range(CONNECTION_COUNT)
        ]
        time.sleep(0.5)
        for node in followers:
            cluster.nodes[node].send_signal(signal.SIGSTOP)
        for connection, pipeline in zip(connections, pipelines):
            connection.socket.setblocking(False)
            connection.socket.send(pipeline)
        time.sleep(0.25)
        for node in (leader, *followers):
            cluster.stop_node(node)
        for node in followers:
            cluster.start_node(node)
        time.sleep(DOWNTIME_SECONDS)
        (cluster.directory / f"boot_id{leader}").write_text(f"{uuid.uuid4()}\n")
        cluster.start_node(leader)
        if not cluster.wait_until_settled():
            raise RuntimeError("the cluster did not settle")
        delay = time.monotonic() - expiry_time
        late_count = sum(
            cluster.execute_command(followers[0], "GET", f"{tag}lease") == b"holder" for tag in tags
        )
        log_message(
            f"DBSIZE {cluster.execute_command(leader, 'DBSIZE')}; {late_count} of"
            f" {len(tags)} expired keys are returned"
        )
        if late_count > 0 and delay > MAX_DELAY_SECONDS:
            return (
                f"{late_count} keys without a put in flight are returned {delay:.1f} s after their"
                " expiry time"
            )


def test_expiry_after_reboot(is_control):
    return next(filter(None, (run_trial(is_control) for _ in range(TRIAL_COUNT))), None)


run_test(test_expiry_after_reboot)
