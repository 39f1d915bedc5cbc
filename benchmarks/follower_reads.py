"""Compares the client's modes of reading from followers."""

import os
import signal
import time
from collections.abc import Iterator
from functools import partial

from benchmarks.deployment import Deployment
from benchmarks.environment import wait_until
from benchmarks.generator import Generator, Report
from benchmarks.measurement import (P99, Measurement, divide, measure_peak, measure_run,
                                    sum_changes)

# Leases outlast a client by 10 s, so each mode follows those that use fewer followers.
MODES = ("off", "hot", "all")
UNSKEWED_MODES = ("off", "all")  # Without a hot slot, "hot" sends the same requests as "off".
STALL_SECONDS = 0.02
STALL_PERIOD_SECONDS = 0.2
HOT_SLOT_KEY_COUNT = 100_000
MESSAGES_PER_BATCH = "messages per batch"


def fill_follower_caches(generator: Generator, node_count: int) -> None:
    """A follower caches the values that are written while it has their slot's grant."""
    # The client spreads batches of this size over all replicas, and absent keys need no flash.
    generator.execute("run", rate=0, lookups_per_update="inf", zipf_exponent=0, absent_share=0.95,
                      batch_size=200 * node_count, depth=1, duration_seconds=3)
    generator.execute("load")


def select_mode(deployment: Deployment, mode: str) -> Generator:
    """Returns a generator for `mode`. If the rows fit in memory, the nodes in use cache them."""
    generator = deployment.generator.override(follower_reads=mode)
    if mode == "all" and not deployment.shape.is_tiered:
        fill_follower_caches(generator, deployment.shape.node_count)
    return generator


def summarize(variant: str, deployment: Deployment, report: Report) -> Measurement:
    measurement = measure_run(variant, deployment.describe(), report)
    key_count = sum_changes(report, "total_keys_read")
    measurement.metrics.update({
        "update p50 us": report["updates"]["latency_us"]["p50"],
        "share of keys from followers": divide(sum_changes(report, "follower_reads"), key_count),
        "held keys per batch": divide(sum_changes(report, "held_reads"),
                                      report["lookups"]["batch_count"])})
    return measurement


def stall_repeatedly(pid: int, duration_seconds: float) -> None:
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(STALL_SECONDS)
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(STALL_PERIOD_SECONDS - STALL_SECONDS)


def measure_fanout(deployment: Deployment) -> Iterator[Measurement]:
    """Measures the main job alone and beside a slow node, and the cost of its lookups."""
    pid = deployment.cluster.list_pids()[1]
    rate = deployment.shape.lookup_rate
    for mode in UNSKEWED_MODES:
        generator = select_mode(deployment, mode).override(rate=rate)
        undisturbed = summarize(mode, deployment, generator.execute("run", warmup_seconds=1))
        yield undisturbed
        disturbed = summarize(f"{mode}, one slow node", deployment, generator.run_during(
            partial(stall_repeatedly, pid, deployment.environment.trial_seconds)))
        disturbed.metrics["p99 / undisturbed p99"] = divide(
            disturbed.metrics[P99] or 0, undisturbed.metrics[P99] or 0)
        yield disturbed
        report = generator.execute("run", lookups_per_update="inf", warmup_seconds=1)
        lookups = summarize(f"{mode}, no updates", deployment, report)
        lookups.metrics[MESSAGES_PER_BATCH] = divide(
            sum_changes(report, "total_batches_processed"), report["lookups"]["batch_count"])
        yield lookups


def measure_hot_slot(deployment: Deployment) -> Iterator[Measurement]:
    generator = deployment.generator.override(
        key_shape="hash-tag", key_count=HOT_SLOT_KEY_COUNT, zipf_exponent=0, warmup_seconds=0.5,
        state=f"{deployment.generator.options['state']}.hot")
    generator.execute("load")
    for mode in ("off", "hot"):
        generator = generator.override(follower_reads=mode)
        fill_follower_caches(generator, deployment.shape.node_count)
        for lookups_per_update in ("inf", 150, 15):
            yield measure_run(
                f"{mode}, {lookups_per_update} lookups per update", deployment.describe(),
                generator.execute("run", rate=0, lookups_per_update=lookups_per_update))


def measure_costs(deployment: Deployment) -> Iterator[Measurement]:
    """Measures the main job at its peak and at a fixed rate."""
    for mode in MODES:
        generator = select_mode(deployment, mode)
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
    for mode in UNSKEWED_MODES:
        generator = select_mode(deployment, mode).override(rate=deployment.shape.lookup_rate)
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
