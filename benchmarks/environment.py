"""The machine, programs and options that a benchmark runs with."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30
MAX_GENERATOR_THREAD_COUNT = 16


class BenchmarkError(Exception):
    """A benchmark failed, or an answer was wrong."""


class UnavailableError(BenchmarkError):
    """The machine lacks a program or a resource that one trial needs."""


@dataclass(frozen=True)
class CpuPlan:
    """Disjoint CPUs for the servers and the generator. All are empty if nothing is pinned."""

    core_count: int
    server_cpus: Sequence[int]
    generator_cpus: Sequence[int]
    spare_cpus: Sequence[int]  # For etcd and the control threads, besides the server CPUs.

    @property
    def thread_count(self) -> int:
        return max(1, len(self.generator_cpus))


@dataclass(frozen=True)
class Environment:
    bin_directory: Path
    peer_directory: Path | None
    data_directory: Path
    cgroup_parent: Path | None
    cpus: Sequence[int]
    is_pinned: bool
    base_port: int
    size_divisor: int
    trial_seconds: float
    server_options: Sequence[str]
    cores_per_node: int | None = None  # Overrides that of each case.

    def scale(self, full_size: int) -> int:
        """Returns a key count or a size in bytes for this run."""
        return full_size // self.size_divisor

    def plan_cpus(self, core_count: int) -> CpuPlan:
        if not self.is_pinned:
            return CpuPlan(core_count, [], [], [])
        if len(self.cpus) <= core_count:
            raise UnavailableError(
                f"needs {core_count} CPUs for the servers and at least 1 for the generator, but "
                f"--cpus has {len(self.cpus)}; --no-pinning runs on shared CPUs")
        cpus = sorted(self.cpus, key=find_interrupt_cpu().__eq__)  # That CPU comes last.
        others = cpus[core_count:]
        thread_count = min(len(others) - 1 if len(others) > 2 else len(others),
                           MAX_GENERATOR_THREAD_COUNT)
        return CpuPlan(core_count, cpus[:core_count], others[:thread_count], others[thread_count:])

    def plan_shared_cpus(self, core_count: int) -> CpuPlan:
        """Returns a plan in which all servers share three quarters of the CPUs."""
        plan = self.plan_cpus(len(self.cpus) * 3 // 4)
        return CpuPlan(core_count, [], plan.generator_cpus, [*plan.server_cpus, *plan.spare_cpus])

    def find_program(self, name: str) -> str:
        directories = [self.bin_directory, self.peer_directory, os.environ["PATH"]]
        path = shutil.which(name, path=os.pathsep.join(str(item) for item in directories if item))
        if path is None:
            raise UnavailableError(f"{name} is not in --bin-directory, --peer-directory or PATH")
        return path

    @contextlib.contextmanager
    def create_directory(self, required_bytes: int = 0) -> Iterator[Path]:
        """Yields an empty directory, and removes it afterwards."""
        self.data_directory.mkdir(parents=True, exist_ok=True)
        free_bytes = shutil.disk_usage(self.data_directory).free
        if free_bytes < required_bytes:
            raise UnavailableError(f"needs {required_bytes // MIB} MiB in {self.data_directory}, "
                                   f"which has {free_bytes // MIB} MiB free")
        with tempfile.TemporaryDirectory(dir=self.data_directory) as directory:
            yield Path(directory)


def read_steal_seconds() -> float:
    """Returns how long this machine's virtual CPUs have waited for their host."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def find_interrupt_cpu() -> int:
    """Returns the CPU that has handled the most device interrupts."""
    header, *rows = (line.split() for line in Path("/proc/interrupts").read_text().splitlines())
    device_rows = [row for row in rows if row[0].rstrip(":").isdigit()]
    column = max(range(len(header)),
                 key=lambda index: sum(int(row[1 + index]) for row in device_rows))
    return int(header[column].removeprefix("CPU"))


def format_list(numbers: Sequence[int]) -> str:
    return ",".join(map(str, numbers))


def pin_command(command: Sequence[str], cpus: Sequence[int]) -> list[str]:
    return ["taskset", "--cpu-list", format_list(cpus), *command] if cpus else list(command)


@contextlib.contextmanager
def pin_this_thread(cpus: Sequence[int]) -> Iterator[None]:
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus or previous_cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


def run_command(command: Sequence[str], accepted_statuses: Collection[int] = (0,)) -> str:
    """Returns the standard output of `command`."""
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode not in accepted_statuses:
        raise BenchmarkError(f"{' '.join(command)[:300]} exited with status {result.returncode}:\n"
                             f"{result.stdout[-2000:]}{result.stderr[-2000:]}")
    return result.stdout


def wait_until(condition: Callable[[], bool], description: str,
               timeout_seconds: float = 60) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(0.05)
