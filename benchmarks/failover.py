"""Measures the lookup latency over time, at a fixed rate, while nodes fail or restart."""

import contextlib
import math
import os
import shutil
import signal
import socket
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import partial

from benchmarks.deployment import Deployment
from benchmarks.environment import run_command, wait_until
from benchmarks.measurement import FAILURES, Measurement, count_failures
from benchmarks.servers import NODE_COUNT, SlotkvCluster, is_check_passed

OUTAGE_TRIAL_COUNT = 5  # The length of an outage, in Environment.trial_seconds.
LIMIT_US = 1000
FAILOVER_INTERVAL_SECONDS = 0.1
STABLE_INTERVAL_COUNT = 5
SURVIVOR_LOAD_SHARE = 0.9
LEAD_SECONDS = 4  # Nodes shorten their leases once they have taken writes for a few seconds.
NODE_GROUP_ID = 61000
RECOVERY = "seconds until the lookup p99 is within 1 ms"
SLOWEST_UPDATE = "slowest update, s"
WORST_P99 = "highest lookup p99 of an interval, us"


def find_recovery_time(timeline: Sequence[tuple[float, float]]) -> float:
    """Returns when STABLE_INTERVAL_COUNT intervals within LIMIT_US begin, or infinity."""
    for index in range(len(timeline) - STABLE_INTERVAL_COUNT + 1):
        if all(p99 <= LIMIT_US for _, p99 in timeline[index:index + STABLE_INTERVAL_COUNT]):
            return timeline[index][0]
    return math.inf


def measure_timeline(deployment: Deployment, variant: str, interval_seconds: float,
                     action: Callable[[], None]) -> Measurement:
    """Runs the main job during `action`, whose start is time 0 of the timeline."""
    action_time = 0.0

    def run_action() -> None:
        nonlocal action_time
        time.sleep(LEAD_SECONDS)
        action_time = time.monotonic()
        action()

    report = deployment.generator.override(
        rate=deployment.environment.scale(deployment.shape.lookup_rate),
        timeline_seconds=interval_seconds, max_backlog=1_000_000).run_during(run_action)
    offset_seconds = report["start_monotonic_seconds"] - action_time
    # The last interval is incomplete.
    timeline = [(max(0, offset_seconds + index * interval_seconds), p99)
                for index, p99 in enumerate(report["lookups"]["p99_latency_timeline_us"][:-1])
                if p99 is not None and offset_seconds + (index + 1) * interval_seconds > 0]
    return Measurement(variant, deployment.describe(), {
        WORST_P99: max((p99 for _, p99 in timeline), default=None),
        "seconds with a lookup p99 above 1 ms":
            interval_seconds * sum(p99 > LIMIT_US for _, p99 in timeline),
        "seconds measured": interval_seconds * len(timeline),
        "slowest lookup, s": report["lookups"]["longest_unavailability_seconds"],
        SLOWEST_UPDATE: report["updates"]["longest_unavailability_seconds"],
        FAILURES: count_failures(report)}, [report], timeline=timeline)


def wait_until_settled(cluster: SlotkvCluster) -> None:
    wait_until(lambda: bool(cluster.get_status()["settled"]), "the cluster has settled",
               timeout_seconds=300)


def restart_node(cluster: SlotkvCluster, node: int, launcher: Sequence[str] = ()) -> None:
    cluster.run_local_command("stop-node", "--node", str(node))
    cluster.run_local_command("start-node", "--node", str(node), launcher=launcher)
    wait_until_settled(cluster)


@contextlib.contextmanager
def mark_connections(cluster: SlotkvCluster, node: int) -> Iterator[None]:
    """Restarts `node` with NODE_GROUP_ID. The table `failover` gives its connections mark 1."""
    run_command(["nft", f"""add table ip failover
        add chain ip failover input {{ type filter hook input priority 0; }}
        add chain ip failover output {{ type filter hook output priority 0; }}
        add rule ip failover output meta skgid {NODE_GROUP_ID} ct mark set 1"""])
    try:
        restart_node(cluster, node, ("setpriv", "--keep-groups", f"--regid={NODE_GROUP_ID}"))
        yield
    finally:
        run_command(["nft", "delete table ip failover"])


@contextlib.contextmanager
def prepare_kill(cluster: SlotkvCluster, node: int) -> Iterator[Callable[[], object]]:
    """Like the next two, yields a function that injects the fault, and repairs it on exit."""
    yield partial(os.kill, cluster.list_pids()[node], signal.SIGKILL)
    cluster.run_local_command("start")


@contextlib.contextmanager
def prepare_pause(cluster: SlotkvCluster, node: int) -> Iterator[Callable[[], object]]:
    pid = cluster.list_pids()[node]
    try:
        yield partial(os.kill, pid, signal.SIGSTOP)
    finally:
        os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def prepare_cut_off(cluster: SlotkvCluster, node: int) -> Iterator[Callable[[], object]]:
    with mark_connections(cluster, node):
        yield partial(run_command, ["nft", "add rule ip failover input ct mark 1 drop"])


def has_private_network() -> bool:
    """Returns whether this process may use nftables, in a namespace that has only loopback."""
    return (os.geteuid() == 0 and shutil.which("nft") is not None
            and [name for _, name in socket.if_nameindex()] == ["lo"])


def run_outage(inject_fault: Callable[[], object], outage_seconds: float) -> None:
    inject_fault()
    time.sleep(outage_seconds)


def measure_kill_at_peak(deployment: Deployment) -> Measurement:
    """Kills a node at SURVIVOR_LOAD_SHARE of the peak rate of the other nodes."""
    cluster, environment = deployment.cluster, deployment.environment
    with prepare_kill(cluster, NODE_COUNT - 1) as kill_node:
        run_outage(kill_node, outage_seconds=1)
        peak_rate = deployment.generator.execute("run", rate=0)["lookups"]["per_second"]
    wait_until_settled(cluster)
    rate = int(SURVIVOR_LOAD_SHARE * peak_rate)
    shape = replace(deployment.shape, lookup_rate=rate * environment.size_divisor)
    with prepare_kill(cluster, NODE_COUNT - 1) as kill_node:
        return measure_timeline(
            replace(deployment, shape=shape), "kill a node near the peak of the others",
            FAILOVER_INTERVAL_SECONDS,
            partial(run_outage, kill_node, OUTAGE_TRIAL_COUNT * environment.trial_seconds))


def measure_failover(deployment: Deployment) -> Iterator[Measurement]:
    cluster = deployment.cluster
    outage_seconds = OUTAGE_TRIAL_COUNT * deployment.environment.trial_seconds
    faults = {"kill": prepare_kill, "pause": prepare_pause}
    if has_private_network():
        faults["cut off"] = prepare_cut_off
    for fault, prepare_fault in faults.items():
        for role, offset in (("a node", 1), ("the controller", 0)):
            # The restart before a cut-off moves the controller role.
            if fault == "cut off" and offset == 0:
                continue
            node = (cluster.get_status()["controller"] + offset) % NODE_COUNT
            with prepare_fault(cluster, node) as inject_fault:
                measurement = measure_timeline(
                    deployment, f"{fault} {role}", FAILOVER_INTERVAL_SECONDS,
                    partial(run_outage, inject_fault, outage_seconds))
            wait_until_settled(cluster)
            # Lookups can be fast before the reconfiguration, which then delays them again.
            failover_seconds = measurement.metrics[SLOWEST_UPDATE] or 0
            measurement.metrics[RECOVERY] = find_recovery_time(
                [point for point in measurement.timeline
                 if point[0] + FAILOVER_INTERVAL_SECONDS > failover_seconds])
            deployment.generator.execute("verify")
            yield measurement
    yield measure_kill_at_peak(deployment)


def restart_nodes(cluster: SlotkvCluster) -> None:
    """Follows the steps of docs/operations.md."""
    for node, address in enumerate(cluster.list_metrics_addresses()):
        wait_until(partial(is_check_passed, address, "/restartable"),
                   f"node {node} is restartable", timeout_seconds=300)
        cluster.run_local_command("stop-node", "--node", str(node))
        cluster.run_local_command("start-node", "--node", str(node))
        wait_until(partial(is_check_passed, address, "/ready"), f"node {node} is ready",
                   timeout_seconds=300)
    wait_until_settled(cluster)


def measure_rolling_restart(deployment: Deployment) -> Iterator[Measurement]:
    yield measure_timeline(deployment, "slotkv", 1, partial(restart_nodes, deployment.cluster))
    deployment.generator.execute("verify")
