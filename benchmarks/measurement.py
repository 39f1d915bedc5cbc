"""Turns the reports of slotkv-bench into the figures of a table."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from benchmarks.generator import Generator, Report

Metrics = dict[str, float | None]

RATE_WITHIN_LIMIT = "keys/s per core, p99 <= 1 ms"
PEAK_RATE = "peak keys/s per core"
FAILURES = "failed keys and dropped batches"
P50 = "p50 us"
P99 = "p99 us"
MIN_HIT_RATIO_GAIN = 0.002


@dataclass(frozen=True)
class Measurement:
    """One repetition of one variant of a case."""

    variant: str
    settings: str
    metrics: Metrics
    reports: list[Report] = field(default_factory=list)
    curve: list[tuple[float, float]] = field(default_factory=list)  # (keys/s, p99 in us)
    timeline: list[tuple[float, float]] = field(default_factory=list)  # (seconds, p99 in us)


def get_operations(report: Report) -> Report:
    """Returns the figures of the lookups, or of the updates if there were no lookups."""
    operations: Report = report["lookups" if report["lookups"]["batch_count"] else "updates"]
    return operations


def sum_changes(report: Report, name: str) -> float:
    """Returns how much an INFO field grew during a run, over all nodes."""
    return float(sum(node["change"].get(name, 0) for node in report["server"]["nodes"].values()))


def divide(dividend: float, divisor: float) -> float | None:
    return dividend / divisor if divisor else None


def count_failures(report: Report) -> float:
    return float(sum(sum(report[kind]["errors"].values()) + report[kind]["dropped_batch_count"]
                     for kind in ("lookups", "updates")))


def compute_core_imbalance(report: Report) -> float | None:
    """Returns the keys read by the busiest slotkv core, relative to the mean of its node."""
    counts_by_node = [[node["change"].get(f"core{core}.keys_read", 0)
                       for core in range(int(node["last"].get("core_count", 0)))]
                      for node in report["server"]["nodes"].values()]
    counts: list[float] = max(counts_by_node, key=sum, default=[])
    return divide(max(counts) * len(counts), sum(counts)) if len(counts) > 1 else None


def summarize_latency(latency_us: Mapping[str, float]) -> Metrics:
    return {f"{name} us": value for name, value in latency_us.items()}


def summarize_run(report: Report) -> Metrics:
    operations = get_operations(report)
    has_both_kinds = operations is not report["updates"]
    return {
        "keys/s": operations["per_second"],
        **summarize_latency(operations["latency_us"]),
        "update p99 us": report["updates"]["latency_us"]["p99"] if has_both_kinds else None,
        FAILURES: count_failures(report),
        "cache hit ratio": report["server"]["cache_hit_ratio"],
        "server CPUs in use": divide(report["server"]["cpu_seconds"], report["seconds"]),
        "busy server CPUs": divide(report["server"].get("busy_seconds", 0), report["seconds"]),
        "steal s": report.get("steal_seconds"),
        "generator p99 lag us": report["generator"]["lag_us"]["p99"],
    }


def summarize_peak(report: Report) -> Metrics:
    operations = get_operations(report)
    return {
        PEAK_RATE: operations["per_second"] / report["server"]["core_count"],
        "peak keys per server CPU s": divide(operations["count"], report["server"]["cpu_seconds"]),
        "busiest core / mean of its node": compute_core_imbalance(report),
        "distinct share of keys": operations["distinct_share"],
        "generator busy share at peak": report["generator"]["max_busy_share"],
    }


def measure_generator_headroom(generator: Generator, peak: Report) -> Metrics:
    """Repeats `peak` on half of the generator's CPUs. A ratio near 1 shows that it is no limit."""
    if generator.options["threads"] < 2:
        return {}
    report = generator.halve_threads().execute("run", rate=0)
    return {"peak with half the generator threads / peak": divide(
        get_operations(report)["per_second"], get_operations(peak)["per_second"])}


def get_long_seconds(generator: Generator) -> float:
    """Returns the length of a run that must change much of the cache or span several cleanings."""
    return float(8 * generator.options["duration_seconds"])


def warm_cache(generator: Generator) -> None:
    """Runs the workload at its peak rate until the hit ratio stops rising, or once without one."""
    previous_hit_ratio = 0
    while True:
        report = generator.execute("run", rate=0, duration_seconds=get_long_seconds(generator))
        hit_ratio = report["server"]["cache_hit_ratio"] or 0
        if hit_ratio < previous_hit_ratio + MIN_HIT_RATIO_GAIN:
            return
        previous_hit_ratio = hit_ratio


def measure_run(variant: str, settings: str, report: Report) -> Measurement:
    return Measurement(variant, settings, summarize_run(report), [report])


def measure_peak(variant: str, settings: str, generator: Generator) -> Measurement:
    report = generator.execute("run", rate=0)
    return Measurement(variant, settings, summarize_peak(report) | summarize_run(report)
                       | measure_generator_headroom(generator, report), [report])


def measure_search(variant: str, settings: str, generator: Generator,
                   confirmation_seconds: float) -> Measurement:
    """Measures the peak rate, and the highest rate with a p99 within 1 ms."""
    search = generator.execute("search", confirmation_seconds=confirmation_seconds)
    metrics: Metrics = {RATE_WITHIN_LIMIT: 0, **summarize_peak(search["peak"]),
                        **measure_generator_headroom(generator, search["peak"])}
    if best := search["best"]:
        metrics[RATE_WITHIN_LIMIT] = (get_operations(best)["per_second"]
                                      / best["server"]["core_count"])
        metrics |= summarize_run(best)
        results = [trial["passed"] for trial in search["trials"]
                   if trial["offered_rate"] <= best["offered_rate"]]
        metrics["passed share of trials up to that rate"] = sum(results) / len(results)
    metrics["steal s"] = search["steal_seconds"]
    trials = [get_operations(trial) for trial in search["trials"]]
    curve = sorted((trial["per_second"], trial["latency_us"]["p99"])
                   for trial in trials if trial["batch_count"])
    metrics["lowest p99 of any rate, us"] = min((p99 for _, p99 in curve), default=None)
    return Measurement(variant, settings, metrics, [search["peak"], *search["trials"]], curve)
