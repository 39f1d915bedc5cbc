"""Kills or pauses a node at peak load, and measures how long its slots are unavailable."""

import os
import signal
import time
from collections.abc import Iterator
from functools import partial

from benchmarks.deployment import Deployment
from benchmarks.environment import wait_until
from benchmarks.measurement import FAILURES, Measurement, count_failures
from benchmarks.servers import NODE_COUNT

OUTAGE_SECONDS = 4
UNAVAILABILITY = "longest unavailability of a slot, s"


def interrupt_process(pid: int, signal_number: int) -> None:
    os.kill(pid, signal_number)
    time.sleep(OUTAGE_SECONDS)


def measure_failover(deployment: Deployment) -> Iterator[Measurement]:
    cluster = deployment.cluster
    for fault, signal_number in (("kill", signal.SIGKILL), ("pause", signal.SIGSTOP)):
        for role, offset in (("a node", 1), ("the controller", 0)):
            node = (cluster.get_status()["controller"] + offset) % NODE_COUNT
            pid = cluster.list_pids()[node]
            try:
                report = deployment.generator.override(rate=0).run_during(
                    partial(interrupt_process, pid, signal_number))
            finally:
                if signal_number == signal.SIGSTOP:
                    os.kill(pid, signal.SIGCONT)
            cluster.run_local_command("start")
            wait_until(lambda: bool(cluster.get_status()["settled"]), "the cluster has settled")
            yield Measurement(f"{fault} {role}", deployment.describe(), {
                UNAVAILABILITY: max(report[kind]["longest_unavailability_seconds"]
                                    for kind in ("lookups", "updates")),
                FAILURES: count_failures(report)}, [report])
    deployment.generator.execute("verify")
