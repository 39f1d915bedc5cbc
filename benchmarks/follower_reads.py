"""Compares the client's modes of reading from followers."""

import os
import signal
import time
from collections.abc import Iterator

from benchmarks.deployment import Deployment
from benchmarks.environment import wait_until
from benchmarks.generator import Report
from benchmarks.measurement import Measurement, divide, measure_peak, measure_run, sum_changes

# Leases outlast a client by 10 s, so each mode follows those that use fewer followers.
MODES = ("off", "hot", "all")
HOT_SLOT_KEY_COUNT = 100_000


def summarize(variant: str, deployment: Deployment, report: Report) -> Measurement:
    measurement = measure_run(variant, deployment.describe(), report)
    key_count = sum_changes(report, "total_keys_read")
    measurement.metrics.update({
        "update p50 us": report["updates"]["latency_us"]["p50"],
        "share of keys from followers": divide(sum_changes(report, "follower_reads"), key_count),
        "held keys per batch": divide(sum_changes(report, "held_reads"),
                                      report["lookups"]["batch_count"])})
    return measurement


def measure_hot_slot(deployment: Deployment) -> Iterator[Measurement]:
    generator = deployment.generator.override(
        key_shape="hash-tag", key_count=HOT_SLOT_KEY_COUNT, zipf_exponent=0, warmup_seconds=0.5,
        state=f"{deployment.generator.options['state']}.hot")
    generator.execute("load")
    for mode in ("off", "hot"):
        generator = generator.override(follower_reads=mode)
        for lookups_per_update in ("inf", 150, 15):
            yield measure_run(
                f"{mode}, {lookups_per_update} lookups per update", deployment.describe(),
                generator.execute("run", rate=0, lookups_per_update=lookups_per_update))


def measure_costs(deployment: Deployment) -> Iterator[Measurement]:
    """Measures the main job at its peak and at a fixed rate."""
    for mode in MODES:
        generator = deployment.generator.override(follower_reads=mode)
        if deployment.shape.is_tiered:
            generator.execute("run", rate=0,
                              duration_seconds=4 * deployment.environment.trial_seconds)
        yield measure_peak(f"{mode}, peak", deployment.describe(), generator)
        yield summarize(mode, deployment,
                        generator.execute("run", rate=deployment.shape.lookup_rate))


def measure_follower_pause(deployment: Deployment) -> Iterator[Measurement]:
    """Measures how long writes stall when a node that leads none of their slots is paused."""
    def pause_follower() -> None:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(2)

    cluster = deployment.cluster
    pid = cluster.list_pids()[1]
    for mode in ("off", "all"):
        generator = deployment.generator.override(follower_reads=mode,
                                                  rate=deployment.shape.lookup_rate)
        try:
            report = generator.run_during(pause_follower)
        finally:
            os.kill(pid, signal.SIGCONT)
        wait_until(lambda: bool(cluster.get_status()["settled"]), "the cluster has settled")
        measurement = summarize(mode, deployment, report)
        for kind in ("lookups", "updates"):
            measurement.metrics[f"slowest batch of {kind}, s"] = (
                report[kind]["longest_unavailability_seconds"])
        yield measurement
