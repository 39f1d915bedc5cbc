"""What one machine of a large cluster receives: single keys on thousands of connections."""

from collections.abc import Iterator
from dataclasses import replace

from benchmarks.deployment import Deployment
from benchmarks.fanout import move_control_threads
from benchmarks.generator import Generator, Report
from benchmarks.machine import measure_bare_tcp
from benchmarks.measurement import PEAK_RATE, Measurement, measure_peak, summarize_latency
from benchmarks.operation_cost import measure_costs

# Of one machine. The workload adds an update for every 15 lookups.
LOOKUPS_PER_SECOND = 150_000
CONNECTION_COUNT = 3_000
# The targets are for a node that serves this load on 4 cores. By default, that machine uses 16.
TARGET_CORE_COUNT = 4
DEFAULT_CORE_COUNT = 16
# Updates take a hundred times as long as lookups, so they occupy most of a closed loop's depth.
PEAK_REQUESTS_IN_FLIGHT_PER_CORE = 128
REPLY_BYTES = 540


def create_generator(deployment: Deployment, machine_core_count: int) -> Generator:
    """Gives each server core the load that it has on a machine with `machine_core_count` cores."""
    options = deployment.generator.options
    core_count, thread_count = options["server_cores"], options["threads"]
    connection_count = deployment.environment.scale(
        CONNECTION_COUNT * deployment.shape.cores_per_node // machine_core_count)
    return deployment.generator.override(
        batch_size=1, write_batch_size=1,
        rate=LOOKUPS_PER_SECOND * core_count // machine_core_count,
        connections=max(connection_count // thread_count, 1),
        depth=PEAK_REQUESTS_IN_FLIGHT_PER_CORE * core_count // thread_count,
        warmup_seconds=deployment.environment.trial_seconds * 2 / 3)


def prepare_nodes(deployment: Deployment) -> None:
    move_control_threads(deployment)
    deployment.overwrite_until_cleaning()


def measure_fixed_load(deployment: Deployment, machine_core_count: int) -> Measurement:
    return replace(measure_costs(deployment, create_generator(deployment, machine_core_count)),
                   variant=f"{deployment.system}, 1/{machine_core_count} of the load per core")


def compute_max_busy_share(report: Report) -> float:
    """Returns the utilization of the busiest core. Near 1, the generator is not the limit."""
    busy_us: float = max((change for node in report["server"]["nodes"].values()
                          for name, change in node["change"].items()
                          if name.endswith(".busy_us")), default=0)
    return busy_us / 1e6 / float(report["seconds"])


def measure_echo_server(deployment: Deployment) -> Measurement:
    """Gives the lookups of one core to a server that only replies, to show the machine's share."""
    environment = deployment.environment
    report = measure_bare_tcp(
        environment, max(environment.scale(CONNECTION_COUNT // TARGET_CORE_COUNT), 1), REPLY_BYTES,
        rate=LOOKUPS_PER_SECOND // TARGET_CORE_COUNT)
    return Measurement("bare TCP", "a polling echo server on one core, without updates", {
        PEAK_RATE: report["tcp_closed_loop"]["messages_per_second"],
        **summarize_latency(report["tcp_open_loop"]["latency_us"])}, [report])


def measure_fleet_machine(deployment: Deployment) -> Iterator[Measurement]:
    prepare_nodes(deployment)
    yield measure_fixed_load(deployment, TARGET_CORE_COUNT)
    yield measure_fixed_load(deployment, DEFAULT_CORE_COUNT)
    peak = measure_peak(f"{deployment.system}, peak", deployment.describe(),
                        create_generator(deployment, TARGET_CORE_COUNT))
    peak.metrics["busy share of the busiest core"] = compute_max_busy_share(peak.reports[0])
    yield peak
    yield measure_echo_server(deployment)
