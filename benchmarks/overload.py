"""Offers twice the peak rate, and measures throughput, memory and recovery."""

from collections.abc import Iterator, Sequence

from benchmarks.deployment import Deployment
from benchmarks.environment import MIB
from benchmarks.measurement import Measurement, divide, get_operations

OVERLOAD_FACTOR = 2
NORMAL_SHARE = 0.5  # Of the peak rate, before and after the overload.
# Batches of lookups, and as many of updates, over all threads. The generator drops further ones.
MAX_IN_FLIGHT = 4096
MAX_BACKLOG = 1024
RECOVERY_WINDOW_FACTOR = 2  # Times the length of the overload.
TIMELINE_SECONDS = 0.05
USEFUL_SHARE = "rate under overload / peak"


def find_recovery_seconds(latencies_us: Sequence[float | None], limit_us: float) -> float:
    """Returns when the first interval with a mean latency within `limit_us` ends, or infinity."""
    for index, latency_us in enumerate(latencies_us):
        if latency_us is not None and latency_us <= limit_us:
            return (index + 1) * TIMELINE_SECONDS
    return float("inf")


def measure_overload(deployment: Deployment) -> Iterator[Measurement]:
    # Updates limit the peak of the main job, so twice that rate may not overload the lookups.
    yield measure_mix(deployment, "")
    yield measure_mix(deployment, ", only lookups", lookups_per_update="inf")


def measure_mix(deployment: Deployment, suffix: str, **options: object) -> Measurement:
    thread_count = deployment.generator.options["threads"]
    generator = deployment.generator.override(max_in_flight=MAX_IN_FLIGHT // thread_count,
                                              max_backlog=MAX_BACKLOG // thread_count, **options)
    seconds = 2 * generator.options["duration_seconds"]
    peak = generator.execute("run", rate=0)
    peak_rate = get_operations(peak)["per_second"]
    normal = generator.execute("run", rate=NORMAL_SHARE * peak_rate)
    resident_bytes = deployment.server.measure_resident_bytes()
    # Until MAX_IN_FLIGHT is reached, the faster nodes work on batches that the slowest finishes
    # only much later, so the rate of finished batches understates the work.
    overload = generator.execute("run", rate=OVERLOAD_FACTOR * peak_rate, warmup_seconds=seconds,
                                 duration_seconds=seconds)
    # The warm-up is the overload, so the timeline begins when the load falls.
    recovery = generator.execute(
        "run", rate=NORMAL_SHARE * peak_rate, burst_factor=OVERLOAD_FACTOR / NORMAL_SHARE,
        burst_seconds=seconds, warmup_seconds=seconds, burst_period_seconds=1e6,
        duration_seconds=RECOVERY_WINDOW_FACTOR * seconds, timeline_seconds=TIMELINE_SECONDS)
    measurement = Measurement(deployment.system + suffix, deployment.describe(), {
        "peak lookups/s": peak_rate,
        USEFUL_SHARE: divide(get_operations(overload)["per_second"], peak_rate),
        "update rate under overload / peak": divide(overload["updates"]["per_second"],
                                                    peak["updates"]["per_second"]),
        "keys with an error under overload": sum(sum(overload[kind]["errors"].values())
                                                 for kind in ("lookups", "updates")),
        "peak resident MiB before": resident_bytes / MIB,
        "peak resident MiB after": deployment.server.measure_resident_bytes() / MIB,
        "generator busy share under overload": overload["generator"]["max_busy_share"],
    }, [peak, normal, overload, recovery])
    for kind, name in (("lookups", "lookup"), ("updates", "update")):
        normal_p99_us = normal[kind]["latency_us"]["p99"]
        if normal_p99_us is None:
            continue
        measurement.metrics[f"{name} p99 us at half of the peak"] = normal_p99_us
        measurement.metrics[f"{name} p99 us under overload"] = overload[kind]["latency_us"]["p99"]
        measurement.metrics[f"seconds until {name} latency recovers"] = find_recovery_seconds(
            recovery[kind]["mean_latency_timeline_us"], normal_p99_us)
    return measurement
