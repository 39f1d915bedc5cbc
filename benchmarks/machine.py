"""Measures the limits of the machine itself."""

import bisect
import itertools
import json
import math
import os
import platform
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from benchmarks.environment import GIB, Environment, format_list, run_command
from benchmarks.generator import Report
from benchmarks.measurement import Measurement, Metrics
from benchmarks.servers import format_flags

FIO_FILE_BYTES = 4 * GIB
SECTOR_BYTES = 512
FIO_JOBS: dict[str, dict[str, object]] = {
    "4 KiB random read, depth 1": {"rw": "randread", "bs": "4k", "iodepth": 1},
    "4 KiB random read, depth 32": {"rw": "randread", "bs": "4k", "iodepth": 32},
    "4 KiB random read, depth 128": {"rw": "randread", "bs": "4k", "iodepth": 128},
    "4 KiB random read, 6 jobs of depth 16": {"rw": "randread", "bs": "4k", "iodepth": 16,
                                              "numjobs": 6, "group_reporting": 1},
    "4 KiB durable write": {"rw": "write", "bs": "4k", "sync": "dsync", "ioengine": "psync"},
    "1 MiB sequential write, depth 4": {"rw": "write", "bs": "1m", "iodepth": 4},
}


def describe_machine() -> str:
    models = [line.split(":")[1].strip() for line in Path("/proc/cpuinfo").read_text().splitlines()
              if line.startswith("model name")]
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return (f"{os.cpu_count()} CPUs ({models[0] if models else platform.machine()}), "
            f"{memory_bytes / GIB:.0f} GiB, Linux {platform.release()}, "
            f"load average {os.getloadavg()[0]:.1f} at the start")


def get_duration_seconds(environment: Environment) -> int:
    return math.ceil(environment.trial_seconds)


def measure_bare_tcp(environment: Environment, connection_count: int, reply_bytes: int,
                     **options: object) -> Report:
    """Returns the report of `slotkv-bench limits`."""
    plan = environment.plan_cpus(1)
    flags = format_flags({
        "server-cpu": format_list(plan.server_cpus), "cpus": format_list(plan.generator_cpus),
        "threads": plan.thread_count, "connections": -(-connection_count // plan.thread_count),
        "reply-bytes": reply_bytes, "duration-seconds": get_duration_seconds(environment)})
    flags += format_flags(options)
    report: Report = json.loads(
        run_command([environment.find_program("slotkv-bench"), "limits", *flags]))
    return report


def measure_peak_read_rate(environment: Environment) -> float:
    """Returns the random reads per second of the fastest of fio's deep queues."""
    names = [name for name, job in FIO_JOBS.items()
             if job["rw"] == "randread" and job["iodepth"] != 1]
    metrics = measure_disk(environment, names).metrics
    return max(metrics[f"{name}: per s"] or 0 for name in names)


def measure_network_and_memory(environment: Environment) -> Measurement:
    small = measure_bare_tcp(environment, connection_count=64, reply_bytes=512)
    large = measure_bare_tcp(environment, connection_count=16, reply_bytes=52000)
    return Measurement("one core", "a polling epoll server on loopback", {
        "TCP round trip p50 us": small["tcp_round_trip"]["latency_us"]["p50"],
        "TCP messages/s, 512 B replies": small["tcp_closed_loop"]["messages_per_second"],
        "TCP messages/s, 52 KB replies": large["tcp_closed_loop"]["messages_per_second"],
        "memory copy GB/s": small["memory_copy_gigabytes_per_second"],
    }, [small, large])


def run_fio(environment: Environment, directory: Path,
            jobs: Sequence[Mapping[str, object]]) -> list[Report]:
    """Runs `jobs` together on written files in `directory`, and returns the result of each."""
    common = {"directory": directory, "filename": "file", "size": environment.scale(FIO_FILE_BYTES),
              "direct": 1, "ioengine": "io_uring", "time_based": 1,
              "runtime": get_duration_seconds(environment), "output-format": "json+"}
    options = list(common.items())
    for index, job in enumerate(jobs):
        options += [("name", f"job{index}"), *job.items()]
    results: list[Report] = json.loads(run_command([
        environment.find_program("fio"), *(f"--{key}={value}" for key, value in options)]))["jobs"]
    return results


def measure_burst_p99_us(environment: Environment, directory: Path, read_counts: Sequence[int],
                         read_bytes: float, bursts_per_second: float) -> float:
    """Returns the p99 of the time until all reads of a burst have completed.

    The bursts have each size in `read_counts` equally often.
    """
    # fio reaps a burst at once, so each of its reads has the latency of the whole burst.
    results = run_fio(environment, directory, [{
        "rw": "randread", "bs": (math.ceil(read_bytes / SECTOR_BYTES) + 1) * SECTOR_BYTES,
        "norandommap": 1, "iodepth": count, "iodepth_batch_submit": count,
        "iodepth_batch_complete_min": count, "thinktime_blocks": count, "lat_percentiles": 1,
        "thinktime": round(1e6 * len(read_counts) / bursts_per_second),
        "startdelay": f"{round(1e6 * index / bursts_per_second)}us",
    } for index, count in enumerate(read_counts)])
    return compute_p99({int(latency_ns) / 1000: sample_count / count
                        for latency_ns, sample_count in result["read"]["lat_ns"]["bins"].items()}
                       for count, result in zip(read_counts, results))


def compute_p99(histograms: Iterable[Mapping[float, float]]) -> float:
    """Returns the p99 of the union of `histograms`, which map values to their weights."""
    values, weights = zip(*sorted(item for histogram in histograms for item in histogram.items()))
    totals = list(itertools.accumulate(weights))
    return float(values[bisect.bisect_left(totals, 0.99 * totals[-1])])


def measure_disk(environment: Environment, job_names: Iterable[str] = FIO_JOBS) -> Measurement:
    metrics: Metrics = {}
    with environment.create_directory(environment.scale(FIO_FILE_BYTES)) as directory:
        for name in job_names:
            job = FIO_JOBS[name]
            [results] = run_fio(environment, directory, [job])
            result = results["read" if job["rw"] == "randread" else "write"]
            metrics[f"{name}: per s"] = result["iops"]
            metrics[f"{name}: p99 us"] = result["clat_ns"]["percentile"]["99.000000"] / 1000
    return Measurement("disk", "fio with O_DIRECT on a written file", metrics)
