"""Starts and stops slotkv and its peers."""

import contextlib
import json
import os
import socket
import subprocess
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import redis

from benchmarks.environment import (MIB, BenchmarkError, CpuPlan, Environment, format_list,
                                    pin_command, run_command, wait_until)
from benchmarks.page_cache import DROP_INTERVAL_SECONDS, keep_uncached, measure_cached_bytes

HOST = "127.0.0.1"
SLOT_COUNT = 16384
NODE_COUNT = 3
CLUSTER_BUS_PORT_OFFSET = 50
KVROCKS_TABLE_FILES = "db/*.sst"


@dataclass(frozen=True)
class Server:
    port: int
    protocol: str  # The best one, as slotkv-bench names it.
    settings: str  # For the report.
    list_pids: Callable[[], Sequence[int]]

    @property
    def address(self) -> str:
        return f"{HOST}:{self.port}"

    def measure_resident_bytes(self) -> int:
        """Returns the peak resident memory of the largest process."""
        return max(1024 * int(line.split()[1]) for pid in self.list_pids()
                   for line in Path(f"/proc/{pid}/status").read_text().splitlines()
                   if line.startswith("VmHWM:"))

    def measure_cpu_seconds(self) -> float:
        """Returns the user and system time of all processes since their start."""
        rows = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                for pid in self.list_pids()]
        return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Kvrocks(Server):
    directory: Path

    def measure_page_cache_bytes(self) -> int:
        return measure_cached_bytes(self.directory, KVROCKS_TABLE_FILES)


@dataclass(frozen=True)
class SlotkvCluster(Server):
    program: str
    directory: Path
    plan: CpuPlan

    def run_local_command(self, *arguments: str, launcher: Sequence[str] = ()) -> str:
        command = [*launcher, self.program, "local", *arguments, "--directory", str(self.directory)]
        return run_command(pin_command(command, [*self.plan.server_cpus, *self.plan.spare_cpus]))

    def run_cluster_command(self, *arguments: str) -> None:
        run_command([self.program, "cluster", *arguments, "--seed", self.address])

    def list_led_slots(self) -> list[int]:
        """Returns the slots that node 0 leads."""
        return [slot for first, last, leader in execute_command(self.port, "SLOTKV", "LEADERS")
                if leader[1] == self.port for slot in range(first, last + 1)]

    def list_metrics_addresses(self) -> list[str]:
        return [node["metrics_address"]
                for node in json.loads(self.run_local_command("status", "--json"))["nodes"]]

    def get_status(self) -> Any:
        return json.loads(run_command(
            [self.program, "cluster", "status", "--json", "--seed", self.address], (0, 1)))


def is_check_passed(metrics_address: str, path: str) -> bool:
    """Returns whether a node's health check, such as `/ready`, succeeds."""
    with contextlib.closing(HTTPConnection(metrics_address)) as connection:
        try:
            connection.request("GET", path)
            return connection.getresponse().status == HTTPStatus.OK
        except ConnectionError:
            return False


def list_local_pids(program: str, directory: Path, kind: str = "nodes") -> list[int]:
    status = run_command([program, "local", "status", "--json", "--directory", str(directory)])
    return [process["pid"] for process in json.loads(status)[kind]]


def execute_command(port: int, *arguments: str | int) -> Any:
    """Returns the reply to a RESP command, without redis-py's conversions."""
    with redis.Redis(HOST, port, decode_responses=True, socket_timeout=60) as client:
        client.response_callbacks.clear()
        return client.execute_command(*arguments)


def wait_for_reply(port: int, command: str, expected_text: str) -> None:
    wait_until(lambda: expected_text in execute_command(port, *command.split()),
               f"{command} on port {port} contains {expected_text}", timeout_seconds=600)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


@contextlib.contextmanager
def start_process(command: Sequence[str], port: int, directory: Path) -> Iterator[int]:
    """Runs a server until the context ends, and yields its PID."""
    try:
        socket.create_server((HOST, port)).close()
    except OSError as error:
        raise BenchmarkError(f"port {port} is in use; choose another --base-port") from error
    log_path = directory / f"{port}.log"
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            wait_until(lambda: process.poll() is not None or is_listening(port),
                       f"port {port} is open")
            if process.poll() is not None:
                raise BenchmarkError(f"{' '.join(command)} exited:\n{log_path.read_text()}")
            yield process.pid
        finally:
            process.kill()


def format_flags(settings: Mapping[str, object]) -> list[str]:
    return [text for name, value in settings.items() for text in (f"--{name}", str(value))]


def describe_peer(program: str, topology: str, flags: Sequence[str]) -> str:
    version = run_command([program, "--version"]).split(" sha=")[0].strip()
    return f"{version}, {topology}: {' '.join(flags)}"


@contextlib.contextmanager
def start_slotkv(environment: Environment, plan: CpuPlan, cores_per_node: int, memory_bytes: int,
                 disk_bytes: int, node_count: int = NODE_COUNT) -> Iterator[SlotkvCluster]:
    flags = format_flags({"nodes": node_count, "cores": cores_per_node,
                          "memory": f"{memory_bytes // MIB}MiB", "disk": f"{disk_bytes // MIB}MiB"})
    flags += [f"--server-option={option}" for option in environment.server_options]
    cpu_flags = ["--cpus", format_list(plan.server_cpus)] if plan.server_cpus else []
    with environment.create_directory(node_count * disk_bytes) as directory:
        program = environment.find_program("slotkv")
        cluster = SlotkvCluster(environment.base_port, "native",
                                f"3 replicas, durable: {' '.join(flags)}",
                                lambda: list_local_pids(program, directory), program, directory,
                                plan)
        try:
            cluster.run_local_command("start", "--base-port", str(cluster.port), *flags, *cpu_flags)
            if plan.spare_cpus:  # Otherwise etcd preempts a serving thread for up to 2 ms.
                for pid in list_local_pids(program, directory, "etcd"):
                    run_command(["taskset", "--all-tasks", "--cpu-list", "--pid",
                                 format_list(plan.spare_cpus), str(pid)])
            yield cluster
        finally:
            if (directory / "cluster.json").exists():
                cluster.run_local_command("stop")


@contextlib.contextmanager
def start_valkey(environment: Environment, plan: CpuPlan, process_count: int,
                 is_durable: bool = False) -> Iterator[Server]:
    """Starts one process per CPU: a standalone server, or else a cluster.

    A durable cluster has two asynchronous replicas per primary, and syncs every write.
    """
    program = environment.find_program("valkey-server")
    is_cluster = process_count > 1
    flags = format_flags({"save": "", "disable-thp": "no", "latency-tracking": "no"})
    if is_durable:
        flags += format_flags({"appendonly": "yes", "appendfsync": "always",
                               "auto-aof-rewrite-percentage": 0, "repl-diskless-sync-delay": 0})
    ports = range(environment.base_port, environment.base_port + process_count)
    with environment.create_directory() as directory, contextlib.ExitStack() as processes:
        pids = []
        for index, port in enumerate(ports):
            (directory / str(port)).mkdir()
            command = [program, *flags, *format_flags({
                "bind": HOST, "port": port, "dir": directory / str(port),
                "cluster-enabled": "yes" if is_cluster else "no",
                "cluster-port": port + CLUSTER_BUS_PORT_OFFSET})]
            pids.append(processes.enter_context(start_process(
                pin_command(command, plan.server_cpus[index:index + 1]), port, directory)))
        primary_count = process_count // 3 if is_durable else process_count
        if is_cluster:
            form_valkey_cluster(ports, primary_count)
        topology = f"{primary_count} primaries, {process_count - primary_count} replicas"
        yield Server(ports[0], "resp" if is_cluster else "resp-multi",
                     describe_peer(program, topology, [flag or '""' for flag in flags]),
                     lambda: pids)


def form_valkey_cluster(ports: Sequence[int], primary_count: int) -> None:
    for index, port in enumerate(ports):
        if index < primary_count:
            execute_command(port, "CLUSTER", "ADDSLOTSRANGE", SLOT_COUNT * index // primary_count,
                            SLOT_COUNT * (index + 1) // primary_count - 1)
        for other_port in ports[:index]:
            execute_command(port, "CLUSTER", "MEET", HOST, other_port,
                            other_port + CLUSTER_BUS_PORT_OFFSET)
    for port in ports:
        wait_for_reply(port, "CLUSTER INFO", "cluster_state:ok")
    for index, port in enumerate(ports[primary_count:]):
        primary_id = execute_command(ports[index % primary_count], "CLUSTER", "MYID")
        execute_command(port, "CLUSTER", "REPLICATE", primary_id)
    for port in ports[primary_count:]:
        wait_for_reply(port, "INFO replication", "master_link_status:up")


@contextlib.contextmanager
def start_memcached(environment: Environment, plan: CpuPlan, thread_count: int,
                    memory_bytes: int) -> Iterator[Server]:
    program = environment.find_program("memcached")
    flags = [f"--threads={thread_count}", f"--memory-limit={memory_bytes // MIB}",
             "--disable-evictions", "--max-reqs-per-event=200", "--extended=hashpower=22",
             "--conn-limit=8192"]
    command = [program, *flags, f"--listen={HOST}", f"--port={environment.base_port}",
               "--user=nobody"]
    with environment.create_directory() as directory, start_process(
            pin_command(command, plan.server_cpus[:thread_count]), environment.base_port,
            directory) as pid:
        yield Server(environment.base_port, "memcached", describe_peer(program, "1 process", flags),
                     lambda: [pid])


@contextlib.contextmanager
def limit_memory(command: Sequence[str], parent: Path | None,
                 memory_bytes: int) -> Iterator[Sequence[str]]:
    """Yields a command that runs `command` in a new cgroup under `parent`, if there is one."""
    if parent is None:
        yield command
        return
    cgroup = parent / f"slotkv-benchmark-{os.getpid()}"
    is_version_2 = (parent / "cgroup.controllers").exists()
    cgroup.mkdir()
    try:
        limit_path = cgroup / ("memory.max" if is_version_2 else "memory.limit_in_bytes")
        limit_path.write_text(str(memory_bytes))
        yield ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(cgroup / "cgroup.procs"), *command]
    finally:
        cgroup.rmdir()


@contextlib.contextmanager
def start_kvrocks(environment: Environment, plan: CpuPlan, memory_bytes: int) -> Iterator[Server]:
    """Starts one process, with one copy of the data, on every server CPU.

    Kvrocks has no direct I/O. In a cgroup, its page cache counts as its memory. Without one, its
    tables are kept out of the page cache, and its block cache is larger instead.
    """
    program = environment.find_program("kvrocks")
    has_cgroup = environment.cgroup_parent is not None
    memory_mib = memory_bytes // MIB
    flags = format_flags({
        "workers": plan.core_count, "rocksdb.compression": "no", "rocksdb.block_size": 4096,
        "rocksdb.block_cache_type": "hcc",
        "rocksdb.block_cache_size": memory_mib // 3 if has_cgroup else memory_mib * 3 // 4,
        "rocksdb.write_buffer_size": memory_mib // 24, "rocksdb.wal_ttl_seconds": 0,
        "rocksdb.wal_size_limit_mb": 0, "rocksdb.write_options.sync": "no"})
    topology = (f"1 process, {memory_mib} MiB with the page cache" if has_cgroup else
                f"1 process, tables dropped from the page cache every {DROP_INTERVAL_SECONDS} s")
    with environment.create_directory() as directory, contextlib.ExitStack() as stack:
        command = [program, *flags, *format_flags(
            {"bind": HOST, "port": environment.base_port, "dir": directory})]
        limited_command = stack.enter_context(limit_memory(
            pin_command(command, plan.server_cpus), environment.cgroup_parent, memory_bytes))
        pid = stack.enter_context(start_process(limited_command, environment.base_port, directory))
        if not has_cgroup:
            stack.enter_context(keep_uncached(directory, KVROCKS_TABLE_FILES, plan.spare_cpus))
        yield Kvrocks(environment.base_port, "resp-multi", describe_peer(program, topology, flags),
                      lambda: [pid], directory)


def compact_kvrocks(server: Server) -> None:
    """Leaves every key in one level, so that reads do not pay for the load."""
    execute_command(server.port, "COMPACT")
    wait_for_reply(server.port, "INFO rocksdb", "is_compacting:no")
