"""The benchmark cases. Each measures one deployed system."""

import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from benchmarks import follower_reads
from benchmarks.backups import ROW_RATE, measure_backups
from benchmarks.core_scaling import COST_EFFICIENCY, measure_core_scaling
from benchmarks.changes import CHANGE_RATE, measure_changes
from benchmarks.commit_window import measure_commit_window
from benchmarks.deployment import ROW_BYTES, Deployment, Shape
from benchmarks.environment import MIB, BenchmarkError, format_list
from benchmarks.failover import (RECOVERY, SLOWEST_UPDATE, WORST_P99, measure_failover,
                                 measure_rolling_restart)
from benchmarks.fanout import MESSAGES_PER_BATCH, measure_fanout
from benchmarks.fleet_machine import measure_fleet_machine
from benchmarks.forwarding import BUSY_TIME, COST_RATIO, measure_forwarding
from benchmarks.generality import BASE_RATE, measure_generality
from benchmarks.generator import Report
from benchmarks.machine import FIO_FILE_BYTES, measure_bare_tcp, measure_peak_read_rate
from benchmarks.measurement import (P50, P99, PEAK_RATE, RATE_WITHIN_LIMIT, Measurement, Metrics,
                                    divide, get_long_seconds, get_operations,
                                    measure_generator_headroom, measure_peak, measure_run,
                                    sum_changes, summarize_latency, summarize_peak, summarize_run,
                                    warm_cache)
from benchmarks.multi_table import TIME_RATIO, measure_multi_table
from benchmarks.operation_cost import UPDATE_COST, measure_operation_cost, measure_put_cost
from benchmarks.overload import USEFUL_SHARE, measure_overload
from benchmarks.read_costs import measure_read_costs
from benchmarks.ranking_mixed import (FIO_RATIO, MAIN_SHAPE, measure_fio_p99_us,
                                      measure_ranking_mixed)
from benchmarks.row_updates import (LOST_COUNT, RATE_RATIO, measure_row_updates,
                                    measure_update_faults)
from benchmarks.servers import NODE_COUNT, SLOT_COUNT, Kvrocks
from benchmarks.slow_node import measure_slow_node

FLEET_CONNECTION_COUNT = 3400
RESTART_RATE = "restart keys/s per core"


@dataclass(frozen=True)
class Case:
    description: str
    shape: Shape
    systems: Sequence[str]
    measure: Callable[[Deployment], Iterator[Measurement]]
    # The `metric` command prints this figure of the measurement with this index.
    metric: str
    metric_index: int = 0


def measure_memory(deployment: Deployment) -> Metrics:
    """Returns the memory of all nodes together. For Kvrocks, the workload runs once more."""
    def sample_page_cache(kvrocks: Kvrocks) -> None:
        metrics["page cache MiB"] = max(kvrocks.measure_page_cache_bytes() for _ in range(20)) / MIB

    server = deployment.server
    metrics: Metrics = {
        "peak resident MiB, all nodes": server.measure_resident_bytes() * len(server.list_pids())
        / MIB}
    if isinstance(server, Kvrocks):
        deployment.generator.run_during(partial(sample_page_cache, server))
    return metrics


def measure_cached_batch(deployment: Deployment) -> Iterator[Measurement]:
    yield deployment.search_rate()
    if deployment.system != "memcached":
        yield deployment.search_rate(", pipelined GET", protocol="resp")


def measure_ranking_memory(deployment: Deployment) -> Iterator[Measurement]:
    if deployment.system == "slotkv":
        deployment.overwrite_until_cleaning()
    yield deployment.search_rate(confirmation_seconds=10 * deployment.environment.trial_seconds)


def measure_ranking_tiered(deployment: Deployment) -> Iterator[Measurement]:
    warm_cache(deployment.generator)
    yield deployment.search_rate()
    measurement = measure_run(f"{deployment.system} at 150 k/s", deployment.describe(),
                              deployment.generator.execute("run"))
    measurement.metrics.update(measure_memory(deployment))
    yield measurement
    if deployment.system != "slotkv":
        return
    environment = deployment.environment
    generator = deployment.generator.override(rate=250_000, **MAIN_SHAPE)
    report = generator.execute("run")
    measurement = measure_run("slotkv at 250 k/s", deployment.describe(), report)
    with environment.create_directory(environment.scale(FIO_FILE_BYTES)) as directory:
        measurement.metrics["fio p99 us"] = measure_fio_p99_us(environment, directory, generator,
                                                               report)
    yield measurement


def measure_single_get(deployment: Deployment) -> Iterator[Measurement]:
    generator = deployment.generator.override(threads=1, depth=1)
    yield measure_run(deployment.system, deployment.describe(generator), generator.execute("run"))
    if deployment.system == "slotkv":
        report = measure_bare_tcp(deployment.environment, connection_count=1, reply_bytes=512)
        yield Measurement("bare TCP", "a polling echo server",
                          summarize_latency(report["tcp_round_trip"]["latency_us"]), [report])


def measure_durable_write(deployment: Deployment) -> Iterator[Measurement]:
    peak = deployment.generator.execute("run")
    half_load = deployment.generator.execute("run", rate=peak["updates"]["per_second"] / 2)
    yield Measurement(deployment.system, deployment.describe() + "; latency at half load",
                      summarize_peak(peak) | summarize_run(half_load)
                      | measure_generator_headroom(deployment.generator, peak), [peak, half_load])


def measure_cold_batch(deployment: Deployment) -> Iterator[Measurement]:
    generator = deployment.generator.override(depth=2)
    warm_cache(deployment.generator)
    measurement = measure_peak(deployment.system, deployment.describe(), generator)
    # The INFO of Kvrocks counts CPU time in whole seconds.
    first_cpu_seconds = deployment.server.measure_cpu_seconds()
    key_count = generator.execute("run", rate=0, warmup_seconds=0)["lookups"]["count"]
    measurement.metrics["peak keys per server CPU s"] = divide(
        key_count, deployment.server.measure_cpu_seconds() - first_cpu_seconds)
    measurement.metrics.update(measure_memory(deployment))
    if deployment.system == "slotkv":
        report = measurement.reports[0]
        read_count = sum_changes(report, "flash_reads")
        measurement.metrics["flash reads/s"] = read_count / report["seconds"]
        fio_rate = measure_peak_read_rate(deployment.environment)
        measurement.metrics["fio reads/s"] = fio_rate
        measurement.metrics["flash reads / fio reads"] = read_count / report["seconds"] / fio_rate
        measurement.metrics["flash reads per miss"] = divide(read_count,
                                                             sum_changes(report, "cache_misses"))
    yield measurement


def measure_hot_partition(deployment: Deployment) -> Iterator[Measurement]:
    yield deployment.search_rate(", unskewed", hot_share=0)
    yield deployment.search_rate(", 15% on one key")
    if deployment.system != "slotkv":
        return
    core_count = deployment.shape.cores_per_node
    slots = [slot for slot in deployment.cluster.list_led_slots() if slot % core_count == 0]
    partition_key_count = deployment.generator.options["key_count"] * len(slots) // SLOT_COUNT
    hot_keys = {"hot_slots": format_list(slots), "hot_key_count": partition_key_count * 9 // 10}
    yield deployment.search_rate(", 15% on one partition", **hot_keys)
    yield deployment.search_rate(", only lookups of one partition", hot_share=1,
                                 lookups_per_update="inf", server_cores=core_count, **hot_keys)
    report = deployment.generator.execute("run", hot_share=1, batch_size=1, write_batch_size=1,
                                          lookups_per_update=1, rate=20_000)
    measurement = measure_run("slotkv, one key read and written 20 k times/s",
                              deployment.describe(), report)
    measurement.metrics["held reads"] = sum_changes(report, "held_reads")
    yield measurement


def measure_cleaning(deployment: Deployment) -> Iterator[Measurement]:
    def measure(variant: str) -> Measurement:
        warm_cache(deployment.generator)
        report = deployment.generator.execute("run", duration_seconds=duration_seconds)
        measurement = measure_run(variant, deployment.describe(), report)
        appended_bytes = sum_changes(report, "appended_bytes")
        measurement.metrics.update({
            "cleaned segments": sum_changes(report, "cleaned_segment_count"),
            "cleaner write amplification": divide(
                appended_bytes + sum_changes(report, "cleaner_written_bytes"), appended_bytes),
            "padding per appended byte": divide(sum_changes(report, "padding_bytes"),
                                                appended_bytes)})
        return measurement

    duration_seconds = get_long_seconds(deployment.generator)
    yield measure("slotkv, before cleaning")
    # Uniform overwrites of a half-full disk leave about a quarter of a victim live.
    remaining_count = 3 * deployment.generator.options["key_count"]
    while remaining_count > 0:
        report = deployment.generator.execute("run", rate=0, lookups_per_update=0, zipf_exponent=0)
        if report["updates"]["errors"]:
            raise BenchmarkError(f"overwrites failed: {report['updates']['errors']}")
        remaining_count -= report["updates"]["count"]
    yield measure("slotkv, steady state")


def measure_fleet_fanout(deployment: Deployment) -> Iterator[Measurement]:
    def count_messages(report: Report) -> float:
        return float(get_operations(report)["batch_count"] / report["seconds"])

    generator = deployment.generator.override(
        connections=-(-FLEET_CONNECTION_COUNT // deployment.generator.options["threads"]), depth=32,
        warmup_seconds=2)
    peak = generator.execute("run", rate=0)
    paced = generator.execute("run")
    yield Measurement(deployment.system, deployment.describe() + "; latency at 50 k messages/s",
                      {"peak messages/s": count_messages(peak), **summarize_peak(peak),
                       **measure_generator_headroom(generator, peak), **summarize_run(paced)},
                      [peak, paced])
    if deployment.system == "slotkv":
        report = measure_bare_tcp(deployment.environment, FLEET_CONNECTION_COUNT, 3 * 520)
        yield Measurement("bare TCP", "a polling echo server", {
            "peak messages/s": report["tcp_closed_loop"]["messages_per_second"],
            **summarize_latency(report["tcp_open_loop"]["latency_us"])}, [report])


def measure_disturbances(deployment: Deployment,
                         actions: dict[str, Callable[[], object]]) -> Iterator[Measurement]:
    """Measures the main job alone, and then during each action."""
    thread_count = min(2, deployment.generator.options["threads"])
    generator = deployment.generator.override(threads=thread_count)
    settings = deployment.describe(generator)
    yield measure_run("undisturbed", settings, generator.execute("run"))
    for name, action in actions.items():
        report = generator.run_during(action)
        measurement = measure_run(f"during {name}", settings, report)
        measurement.metrics["seconds"] = report["seconds"]
        yield measurement


def measure_bulk_load(deployment: Deployment) -> Iterator[Measurement]:
    options = deployment.generator.options
    # The last two CPUs; the main job has the first two.
    bulk = deployment.generator.reverse_cpus().override(
        key_set=1, state=f"{options['state']}.bulk", threads=2, write_priority="low")
    yield from measure_disturbances(deployment, {"a bulk load": lambda: bulk.execute("load"),
                                                 "a bulk delete": lambda: bulk.execute("delete")})
    bulk.execute("verify")


def measure_migration(deployment: Deployment) -> Iterator[Measurement]:
    cluster = deployment.cluster
    cluster.run_local_command("add-node")
    yield from measure_disturbances(deployment, {
        "a move of 1% of the slots": lambda: cluster.run_cluster_command(
            "move-slots", "--slots", f"0-{SLOT_COUNT // 100}", "--to", str(NODE_COUNT)),
        "a rebalance onto a new node": lambda: cluster.run_cluster_command("rebalance")})
    deployment.generator.execute("verify")


def measure_footprint(deployment: Deployment) -> Iterator[Measurement]:
    def measure(variant: str, key_count: int) -> Measurement:
        deployment.cluster.run_local_command("stop")
        start = time.monotonic()
        deployment.cluster.run_local_command("start", "--timeout", "600")
        restart_seconds = time.monotonic() - start
        report = deployment.generator.execute("verify")
        nodes = report["server"]["nodes"].values()
        index_bytes = max(node["last"]["index_bytes"] for node in nodes)
        return Measurement(variant, f"{deployment.server.settings}; {key_count:,} keys", {
            RESTART_RATE: key_count / restart_seconds / deployment.shape.cores_per_node,
            "seconds from start to healthy": restart_seconds,
            "index bytes per key": index_bytes / key_count}, [report])

    key_count = deployment.generator.options["key_count"]
    yield measure("slotkv", key_count)
    deployment.generator.execute("load", key_set=1, key_count=9 * key_count, state="")
    yield measure("slotkv, 10x keys", 10 * key_count)


CASES = {
    "cached_batch": Case(
        "One server core; uniform lookups in batches of 100; rows in memory",
        Shape("cached_batch", 3_000_000, cores_per_node=1, is_single_core=True),
        ["slotkv", "valkey", "memcached"], measure_cached_batch, PEAK_RATE),
    "ranking_memory": Case(
        "The main job on 6 cores; rows in memory", Shape("ranking_memory", 3_000_000),
        ["slotkv", "valkey", "memcached"], measure_ranking_memory, RATE_WITHIN_LIMIT),
    "operation_cost": Case(
        "Busy CPU time and disk traffic per operation of the main job, at 0.5 M lookups/s per core",
        Shape("ranking_memory", 3_000_000), ["slotkv"], measure_operation_cost, UPDATE_COST),
    "put_cost": Case(
        "Busy CPU time per put at the peak rate: plain, under one hash tag and with a time to live",
        Shape("ranking_memory", 3_000_000), ["slotkv"], measure_put_cost, UPDATE_COST),
    "ranking_tiered": Case(
        "The main job on 6 cores; each node stores 8 times its memory",
        Shape("ranking_tiered", 8_000_000, is_tiered=True),
        ["slotkv", "kvrocks"], measure_ranking_tiered, RATE_WITHIN_LIMIT),
    "ranking_deep": Case(
        "The main job on 6 cores; each node stores 20 times its memory",
        Shape("ranking_tiered", 20_000_000, is_tiered=True, data_to_memory_ratio=20,
              disk_to_data_ratio=1.5),
        ["slotkv", "kvrocks"], measure_ranking_tiered, RATE_WITHIN_LIMIT),
    "core_scaling": Case(
        "3 nodes of 4 cores against 12 nodes of one core, at equal keys per message",
        Shape("ranking_memory", 1_000_000, cores_per_node=4, disk_to_data_ratio=4), ["slotkv"],
        measure_core_scaling, COST_EFFICIENCY),
    "ranking_mixed": Case(
        "Less regular ranking traffic at 40 k lookups/s; each node stores 4 times its memory",
        Shape("ranking_tiered", 4_000_000, is_tiered=True, data_to_memory_ratio=4,
              disk_to_data_ratio=4, lookup_rate=40_000), ["slotkv"], measure_ranking_mixed,
        FIO_RATIO),
    "forwarding": Case(
        "RESP commands through one node, against the same sent to their leaders",
        Shape("cached_batch", 400_000, cores_per_node=1, disk_to_data_ratio=8), ["slotkv"],
        measure_forwarding, COST_RATIO, metric_index=1),
    "read_costs": Case(
        "Each way to read cached rows, with its busy time", Shape("ranking_memory", 3_000_000),
        ["slotkv"], measure_read_costs, BUSY_TIME),
    "single_get": Case(
        "One client reads one key at a time",
        Shape("single_get", 400_000, cores_per_node=1, is_single_core=True),
        ["slotkv", "valkey", "memcached"], measure_single_get, P50),
    "durable_write": Case(
        "Batched puts with 3 replicas on 6 cores",
        Shape("durable_write", 1_000_000, disk_to_data_ratio=8),
        ["slotkv", "valkey-durable"], measure_durable_write, PEAK_RATE),
    "cold_batch": Case(
        "Uniform lookups from flash", Shape("cold_batch", 8_000_000, is_tiered=True),
        ["slotkv", "kvrocks"], measure_cold_batch, PEAK_RATE),
    "hot_partition": Case(
        "Lookups and updates that concentrate on one partition", Shape("hot_partition", 2_000_000),
        ["slotkv", "valkey"], measure_hot_partition, RATE_WITHIN_LIMIT, metric_index=2),
    "cleaning": Case(
        "ranking_tiered at 150 k lookups/s, before cleaning starts and in steady state",
        Shape("ranking_tiered", 8_000_000, is_tiered=True), ["slotkv"], measure_cleaning, P99,
        metric_index=1),
    "fleet_fanout": Case(
        "One server core; 3,400 connections; 1 to 5 keys per message",
        Shape("fleet_fanout", 1_000_000, cores_per_node=1, is_single_core=True),
        ["slotkv", "valkey", "memcached"], measure_fleet_fanout, PEAK_RATE),
    "commit_window": Case(
        "The updates of fleet_machine with and without hedging, and writers that await each put",
        Shape("ranking_memory", 500_000, cores_per_node=4), ["slotkv"], measure_commit_window,
        UPDATE_COST, metric_index=4),
    "fleet_machine": Case(
        "The load of one of 200 machines on each node: one key per message, 3,000 connections",
        Shape("ranking_memory", 3_000_000, cores_per_node=4), ["slotkv"], measure_fleet_machine,
        "p99.9 us"),
    "multi_table": Case(
        "One Python call for 4 rows of each of 26 tables, and other shapes",
        Shape("cached_batch", 100_000), ["slotkv"], measure_multi_table, TIME_RATIO),
    "row_updates": Case(
        "add_rows and apply_gradients against puts, with 400 skewed writers and with uniform ones",
        Shape("cached_batch", 1_000_000, disk_to_data_ratio=6), ["slotkv"], measure_row_updates,
        RATE_RATIO, metric_index=1),
    "changes": Case(
        "Cuts and change streams: their speed, and the main job at 150 k lookups/s beside them",
        Shape("ranking_memory", 1_000_000, disk_to_data_ratio=12), ["slotkv"], measure_changes,
        CHANGE_RATE, metric_index=2),
    "update_faults": Case(
        "Lost and repeated updates of 16 and of 400 writers, through a kill and a rebalance",
        Shape("cached_batch", 1_000_000, disk_to_data_ratio=6, spare_node_count=2), ["slotkv"],
        measure_update_faults, LOST_COUNT),
    "backups": Case(
        "Dumps, increments and restores in 1 to 4 parts, and the main job's p99 beside a dump",
        Shape("ranking_memory", 1_000_000, disk_to_data_ratio=8), ["slotkv"], measure_backups,
        ROW_RATE, metric_index=2),
    "bulk_load": Case(
        "The main job at 150 k lookups/s beside a bulk load and a bulk delete",
        Shape("ranking_memory", 3_000_000, disk_to_data_ratio=4), ["slotkv"], measure_bulk_load,
        P99, metric_index=1),
    "footprint": Case(
        "Index size and restart time at 5 M and 50 M keys per node",
        Shape("footprint", 5_000_000, row_bytes=400, disk_to_data_ratio=4), ["slotkv"],
        measure_footprint, RESTART_RATE, metric_index=1),
    "migration": Case(
        "The main job at 150 k lookups/s while slots move to a new node",
        Shape("ranking_memory", 3_000_000, spare_node_count=1), ["slotkv"], measure_migration, P99,
        metric_index=2),
    "failover": Case(
        "The main job at 1.5 M lookups/s while a node is killed, paused or cut off",
        Shape("ranking_memory", 3_000_000, disk_to_data_ratio=6, lookup_rate=1_500_000),
        ["slotkv"], measure_failover, RECOVERY),
    "slow_node": Case(
        "The main job at 400 k lookups/s while a node lacks disk, processor or network capacity",
        Shape("ranking_memory", 300_000, cores_per_node=1, lookup_rate=400_000),
        ["slotkv"], measure_slow_node, SLOWEST_UPDATE),
    "slow_node_24": Case(
        "slow_node on 24 nodes",
        Shape("ranking_memory", 300_000, cores_per_node=1, node_count=24, lookup_rate=400_000),
        ["slotkv"], measure_slow_node, SLOWEST_UPDATE),
    "slow_node_cold": Case(
        "ranking_tiered at 60 k lookups/s while a node's disk has too few reads",
        Shape("ranking_tiered", 1_000_000, cores_per_node=1, is_tiered=True, lookup_rate=60_000),
        ["slotkv"], measure_slow_node, RECOVERY),
    "rolling_restart": Case(
        "The main job at 1.5 M lookups/s while each node is restarted in turn",
        Shape("ranking_memory", 3_000_000, disk_to_data_ratio=6, lookup_rate=1_500_000),
        ["slotkv"], measure_rolling_restart, WORST_P99),
    "follower_costs": Case(
        "ranking_memory with each mode of reading from followers",
        Shape("ranking_memory", 1_000_000, disk_to_data_ratio=4), ["slotkv"],
        follower_reads.measure_costs, PEAK_RATE, metric_index=4),
    "follower_tiered": Case(
        "ranking_tiered with each mode of reading from followers",
        Shape("ranking_tiered", 8_000_000, is_tiered=True), ["slotkv"],
        follower_reads.measure_costs, P99, metric_index=5),
    "follower_pause": Case(
        "The main job on the slots of one leader while one of their followers is paused",
        Shape("ranking_memory", 400_000, cores_per_node=1, is_single_core=True,
              lookup_rate=50_000), ["slotkv"], follower_reads.measure_follower_pause, P99,
        metric_index=1),
    "hot_slot": Case(
        "Lookups and updates of one slot, on three 1-core nodes",
        Shape("ranking_memory", 1000, cores_per_node=1), ["slotkv"],
        follower_reads.measure_hot_slot, "keys/s", metric_index=3),
    "fanout_24": Case(
        "The main job on 24 1-core nodes, one of which may stall for 20 ms in every 200",
        Shape("ranking_memory", 1_000_000, cores_per_node=1, node_count=24, disk_to_data_ratio=6),
        ["slotkv"], measure_fanout, P99, metric_index=5),
    "fanout_200": Case(
        "The same on 200 nodes that share the CPUs, and so sleep between messages",
        Shape("ranking_memory", 500_000, cores_per_node=1, node_count=200, shares_cpus=True,
              lookup_rate=15_000, server_options=["spin-interval=0"]),
        ["slotkv"], measure_fanout, MESSAGES_PER_BATCH, metric_index=7),
    "overload": Case(
        "The main job at twice its peak rate, and then at half of it",
        Shape("ranking_memory", 3_000_000, disk_to_data_ratio=4), ["slotkv", "valkey"],
        measure_overload, USEFUL_SHARE),
    "generality": Case(
        "cached_batch with other keys, values, batches and distributions",
        Shape("cached_batch", 1_000_000, cores_per_node=1, is_single_core=True,
              row_bytes=2 * ROW_BYTES, disk_to_data_ratio=4),
        ["slotkv", "valkey"], measure_generality, BASE_RATE),
}
