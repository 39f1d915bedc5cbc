"""Measures the main job, at a fixed rate, while one node has too little of a resource."""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from functools import partial

from benchmarks import throttles
from benchmarks.deployment import Deployment
from benchmarks.environment import UnavailableError
from benchmarks.failover import (FAILOVER_INTERVAL_SECONDS, OUTAGE_TRIAL_COUNT, RECOVERY,
                                 find_recovery_time, has_private_network, measure_timeline,
                                 restart_node)
from benchmarks.measurement import Measurement, Metrics
from benchmarks.servers import SlotkvCluster

SLOW_NODE = 1  # The status comes from node 0.
SUSPENSION = "seconds until the node is suspended"


@dataclass(frozen=True)
class Fault:
    name_format: str  # Takes the severity.
    prepare: Callable[[SlotkvCluster, int], AbstractContextManager[throttles.Throttle]]
    severities: Sequence[float]


CACHED_FAULTS = [
    Fault("disk has {:.0%} of the writes", partial(throttles.prepare_disk_limit, "write"),
          [0.6, 0.9, 0.1]),
    Fault("{} processors", throttles.prepare_cpu_limit, [0.8, 0.5, 0.2]),
    Fault("link has {:.0%} of the bandwidth", throttles.prepare_link_limit, [0.9, 0.7, 0.1]),
    Fault("loses {:.0%} of the packets", throttles.prepare_packet_loss, [0.01, 0.04, 0.15])]
TIERED_FAULTS = [
    Fault("disk has {:.0%} of the reads", partial(throttles.prepare_disk_limit, "read"),
          [0.4, 0.9, 0.1])]


def measure_fault(deployment: Deployment, fault: Fault, severity: float) -> Measurement:
    cluster = deployment.cluster
    injectors: list[Callable[[], object]] = []
    metrics: Metrics = {SUSPENSION: None}

    def run_fault() -> None:
        start_time = time.monotonic()
        injectors[0]()
        outage_seconds = OUTAGE_TRIAL_COUNT * deployment.environment.trial_seconds
        while (seconds := time.monotonic() - start_time) < outage_seconds:
            if (metrics[SUSPENSION] is None
                    and cluster.get_status()["nodes"][SLOW_NODE]["state"] == "suspended"):
                metrics[SUSPENSION] = seconds
            time.sleep(FAILOVER_INTERVAL_SECONDS)

    with fault.prepare(cluster, SLOW_NODE) as throttle:
        rate = deployment.environment.scale(deployment.shape.lookup_rate)
        deployment.generator.override(rate=rate).run_during(
            lambda: injectors.append(throttle(severity)))
        measurement = measure_timeline(deployment, fault.name_format.format(severity),
                                       FAILOVER_INTERVAL_SECONDS, run_fault)
    measurement.metrics[RECOVERY] = find_recovery_time(measurement.timeline)
    measurement.metrics.update(metrics)
    # The controller is stricter with a process that it has suspended before.
    restart_node(cluster, SLOW_NODE)
    return measurement


def measure_slow_node(deployment: Deployment) -> Iterator[Measurement]:
    if not has_private_network():
        raise UnavailableError("needs root and nftables, in a namespace that has only loopback")
    for fault in TIERED_FAULTS if deployment.shape.is_tiered else CACHED_FAULTS:
        for severity in fault.severities:
            yield measure_fault(deployment, fault, severity)
    deployment.generator.execute("verify")
