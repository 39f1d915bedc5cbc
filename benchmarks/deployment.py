"""A running system with loaded rows and a generator that is aimed at it."""

import contextlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

from benchmarks import servers
from benchmarks.environment import MIB, CpuPlan, Environment, format_list, run_command, wait_until
from benchmarks.generator import Generator, Report
from benchmarks.measurement import Measurement, measure_search, sum_changes
from benchmarks.servers import NODE_COUNT, Server, SlotkvCluster

ROW_BYTES = 576  # A key, a value of the mean size and a record header.
MIN_MEMORY_BYTES = 128 * MIB  # Below it, a node has too little memory left for the index.


@dataclass(frozen=True)
class Shape:
    """The size of a deployment. A peer gets the same cores and the same total memory."""

    workload: str
    key_count: int
    cores_per_node: int = 2
    is_tiered: bool = False
    data_to_memory_ratio: int = 8  # Of each node, if `is_tiered`.
    is_single_core: bool = False  # Only the keys that one 1-core node leads are in use.
    row_bytes: int = ROW_BYTES
    disk_to_data_ratio: float = 2
    node_count: int = NODE_COUNT
    shares_cpus: bool = False  # The nodes outnumber the CPUs, so none has its own.
    server_options: Sequence[str] = ()
    lookup_rate: int = 150_000  # For the cases that hold the load fixed.
    spare_node_count: int = 0  # CPUs are reserved for this many nodes more.


@dataclass(frozen=True)
class Deployment:
    system: str
    server: Server
    generator: Generator
    load_report: Report
    environment: Environment
    shape: Shape
    plan: CpuPlan

    @property
    def cluster(self) -> SlotkvCluster:
        assert isinstance(self.server, SlotkvCluster)
        return self.server

    def search_rate(self, suffix: str = "", confirmation_seconds: float = 0,
                    **options: object) -> Measurement:
        generator = self.generator.override(**options)
        return measure_search(self.system + suffix, self.describe(generator), generator,
                              confirmation_seconds)

    def overwrite_until_cleaning(self) -> None:
        """Brings slotkv to the steady state, in which its disks are full and the cleaner runs."""
        generator = self.generator.override(lookups_per_update=0, rate=0, duration_seconds=3)
        wait_until(lambda: sum_changes(generator.execute("run"), "cleaned_segment_count") > 0,
                   "the cleaner runs", timeout_seconds=300)

    def count_messages(self) -> int:
        """Returns how many requests of the batch protocol the slotkv nodes have received."""
        ports = range(self.server.port, self.server.port + self.shape.node_count)
        return sum(int(line.partition(":")[2]) for port in ports
                   for line in servers.execute_command(port, "INFO").splitlines()
                   if line.startswith("total_batches_processed:"))

    def describe(self, generator: Generator | None = None) -> str:
        options = (generator or self.generator).options
        return (f"{self.server.settings}; protocol {options['protocol']}, "
                f"{options['key_count']:,} keys, {options['threads']} generator threads")


def keep_leaders(environment: Environment) -> Environment:
    """Returns an environment in which slotkv does not spread the load of one node over three."""
    usage = run_command([environment.find_program("slotkv-server"), "-h"])
    options = [option for option in ("leader-balancing=off", "resp-topology=leaders")
               if f"--{option.partition('=')[0]}" in usage]  # A baseline may predate them.
    return replace(environment, server_options=[*environment.server_options, *options])


def read_from_leaders(generator: Generator) -> Generator:
    """Returns a generator that does not spread a hot slot over three nodes."""
    if "--follower-reads" not in run_command([generator.program, "run", "--help"]):
        return generator  # A baseline that predates the option.
    return generator.override(follower_reads="off")


class Deployer:
    """Deploys each system for one case."""

    def __init__(self, environment: Environment, shape: Shape) -> None:
        self._environment = environment
        self._shape = replace(
            shape, cores_per_node=environment.cores_per_node or shape.cores_per_node)
        self._key_count = environment.scale(shape.key_count)
        # In a single-core case, the slots of the last slotkv run. The peers get the same keys.
        self._slots: Sequence[int] = []

    @contextlib.contextmanager
    def deploy(self, system: str) -> Iterator[Deployment]:
        shape = self._shape
        core_count = (shape.node_count + shape.spare_node_count) * shape.cores_per_node
        plan = (self._environment.plan_shared_cpus(core_count) if shape.shares_cpus
                else self._environment.plan_cpus(core_count))
        with self._start(system, plan) as server, self._environment.create_directory() as directory:
            if shape.is_single_core and isinstance(server, SlotkvCluster):
                self._slots = server.list_led_slots()
            generator = self._create_generator(system, server, plan).override(
                state=directory / "state")
            if shape.is_single_core:
                generator = read_from_leaders(generator)
            load_report = generator.execute("load")
            if system == "kvrocks":
                servers.compact_kvrocks(server)
            if not shape.is_tiered:
                generator.execute("verify")  # Also fills the cache.
            yield Deployment(system, server, generator, load_report, self._environment, shape, plan)

    def _start(self, system: str, plan: CpuPlan) -> contextlib.AbstractContextManager[Server]:
        environment, shape = self._environment, self._shape
        data_bytes = self._key_count * shape.row_bytes * NODE_COUNT // shape.node_count
        base_bytes = 512 * MIB if shape.node_count == NODE_COUNT else MIN_MEMORY_BYTES
        memory_bytes = (max(data_bytes // shape.data_to_memory_ratio, MIN_MEMORY_BYTES)
                        if shape.is_tiered else 2 * data_bytes + base_bytes)
        if system == "slotkv":
            if shape.is_single_core:
                environment = keep_leaders(environment)
            environment = replace(
                environment, server_options=[*shape.server_options, *environment.server_options])
            disk_bytes = max(2 * base_bytes, int(data_bytes * shape.disk_to_data_ratio))
            return servers.start_slotkv(environment, plan, shape.cores_per_node, memory_bytes,
                                        disk_bytes, shape.node_count)
        if system == "kvrocks":
            return servers.start_kvrocks(environment, plan, NODE_COUNT * memory_bytes)
        if system == "memcached":
            return servers.start_memcached(environment, plan, self._get_core_count(), memory_bytes)
        return servers.start_valkey(environment, plan, self._get_core_count(),
                                    is_durable=system == "valkey-durable")

    def _get_core_count(self) -> int:
        shape = self._shape
        return 1 if shape.is_single_core else shape.node_count * shape.cores_per_node

    def _create_generator(self, system: str, server: Server, plan: CpuPlan) -> Generator:
        is_single_core = self._shape.is_single_core
        return Generator(self._environment.find_program("slotkv-bench"), self._shape.workload, {
            "seed": server.address,
            "protocol": server.protocol,
            "key_count": self._key_count,
            "slots": format_list(self._slots),
            "server_cores": self._get_core_count(),
            "cpus": format_list(plan.generator_cpus),
            "threads": min(plan.thread_count, 4 * self._get_core_count()),
            # These serve each connection on one of their threads, so they need more to use all.
            "connections": 4 if system in ("kvrocks", "memcached") and not is_single_core else 1,
            "depth": 4 if is_single_core else 8,
            "duration_seconds": self._environment.trial_seconds,
            "warmup_seconds": self._environment.trial_seconds / 5,
        }, (*plan.spare_cpus, *plan.generator_cpus))
