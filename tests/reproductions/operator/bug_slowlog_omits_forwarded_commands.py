"""Sends a SET to a node that forwards it, while the slot's leader is paused, and reads SLOWLOG.

With --control, the SET goes to the leader, while both followers are paused.
"""

import signal
import threading
import time

from harness import (
    IS_CONTROL_RUN,
    Cluster,
    execute_resp,
    log_message,
    require_condition,
    run_scenario,
)

PAUSE_SECONDS = 0.2
KEY = b"slow-key"


def check_slow_log():
    cluster = Cluster(memory="128MiB").start_cluster()
    slot = execute_resp(cluster.get_port(0), "CLUSTER", "KEYSLOT", KEY)
    leader_port = next(
        entry[2][1]
        for entry in execute_resp(cluster.get_port(0), "SLOTKV", "LEADERS")
        if entry[0] <= slot <= entry[1]
    )
    leader = leader_port - cluster.base_port
    followers = [node for node in range(3) if node != leader]
    target, paused_nodes = (leader, followers) if IS_CONTROL_RUN else (followers[0], [leader])
    for node in paused_nodes:
        cluster.nodes[node].send_signal(signal.SIGSTOP)
        threading.Timer(PAUSE_SECONDS, cluster.nodes[node].send_signal, [signal.SIGCONT]).start()
    start_time = time.monotonic()
    reply = execute_resp(cluster.get_port(target), "SET", KEY, "value")
    latency = time.monotonic() - start_time
    require_condition(reply == "OK" and latency > PAUSE_SECONDS / 2, f"SET: {reply}, {latency} s")
    time.sleep(1)
    durations_us = [
        entry[2]
        for node in range(3)
        for entry in execute_resp(cluster.get_port(node), "SLOWLOG", "GET")
        if KEY in entry[3]
    ]
    log_message(f"latency {latency:.3f} s; SLOWLOG durations in us: {durations_us}")
    if max(durations_us, default=0) < latency * 1e6 / 2:
        return f"a SET took {latency * 1000:.0f} ms, but the SLOWLOGs have {durations_us} us"
    return None


run_scenario(check_slow_log)
