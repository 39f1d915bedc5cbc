"""Compares nodes of several cores with as many one-core nodes, at equal keys per message."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from statistics import median

from benchmarks.deployment import Deployer, Deployment, read_from_leaders
from benchmarks.generator import Generator, Report
from benchmarks.measurement import Measurement, divide

COST_EFFICIENCY = "efficiency by busy time"
ROUND_COUNT = 3
KEYS_PER_MESSAGE = 33
# The open loop saturates neither the servers nor the generator.
MAX_RATE_PER_CORE = 400_000
MAX_RATE_PER_THREAD = 500_000
# The second cluster uses ports that a local cluster reserves for further nodes.
PORT_OFFSET = 8
VARIANTS: Mapping[str, Mapping[str, object]] = {
    "uniform lookups": {"lookups_per_update": "inf", "zipf_exponent": 0},
    "Zipf lookups": {"lookups_per_update": "inf"},
    "main job": {},
}


def configure_generator(deployment: Deployment) -> Generator:
    """Gives a core the same connections and messages, however many cores its node has."""
    shape = deployment.shape
    batch_size = KEYS_PER_MESSAGE * shape.node_count
    return read_from_leaders(deployment.generator).override(
        batch_size=batch_size, write_batch_size=batch_size, connections=shape.cores_per_node,
        depth=2 * shape.cores_per_node,
        rate=min(MAX_RATE_PER_CORE * deployment.plan.core_count,
                 MAX_RATE_PER_THREAD * deployment.plan.thread_count))


def count_sent_keys(report: Report) -> float:
    """A larger batch repeats more of its keys, and repeats are not sent."""
    return float(report["lookups"]["count"] * (report["lookups"]["distinct_share"] or 0))


def compare_clusters(variant: str, settings: str, generators: Sequence[Generator]) -> Measurement:
    """`generators` are those of the large nodes and of the one-core nodes. They take turns."""
    def run_rounds(**options: object) -> list[tuple[Report, ...]]:
        return list(zip(*([generator.execute("run", **VARIANTS[variant], **options)
                           for generator in generators] for _ in range(ROUND_COUNT))))

    paced_runs, peak_runs = run_rounds(), run_rounds(rate=0)
    costs = [median(1e6 * report["server"]["busy_seconds"] / max(count_sent_keys(report), 1)
                    for report in reports) for reports in paced_runs]
    peaks = [median(count_sent_keys(report) / report["seconds"] / report["server"]["core_count"]
                    for report in reports) for reports in peak_runs]
    return Measurement(variant, settings, {
        COST_EFFICIENCY: divide(costs[1], costs[0]),
        "busy us per key": costs[0],
        "busy us per key, one-core nodes": costs[1],
        "efficiency by peak": divide(peaks[0], peaks[1]),
        "peak sent keys/s per core": peaks[0],
        "generator busy share at peak": max(report["generator"]["max_busy_share"]
                                            for reports in peak_runs for report in reports),
    }, [report for reports in paced_runs + peak_runs for report in reports])


def measure_core_scaling(deployment: Deployment) -> Iterator[Measurement]:
    environment = replace(deployment.environment, cores_per_node=None,
                          base_port=deployment.environment.base_port + PORT_OFFSET)
    shape = replace(deployment.shape, cores_per_node=1, node_count=deployment.plan.core_count)
    # Both clusters use the same CPUs, since the idle one sleeps.
    with Deployer(environment, shape).deploy("slotkv") as reference:
        generators = [configure_generator(deployment), configure_generator(reference)]
        for variant in VARIANTS:
            yield compare_clusters(variant, deployment.describe(), generators)
