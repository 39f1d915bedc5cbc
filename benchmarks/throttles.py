"""Limits the disk, the processor or the network of one node. Each needs root."""

import contextlib
import json
import os
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from benchmarks.environment import run_command
from benchmarks.failover import NODE_GROUP_ID, mark_connections
from benchmarks.servers import SlotkvCluster

CGROUP_ROOT = Path("/sys/fs/cgroup")
CPU_PERIOD_US = 100_000
DEMAND_SECONDS = 2

# Is called under load, with the severity. Returns the function that injects the fault.
Throttle = Callable[[float], Callable[[], object]]


def measure_rate(read_counter: Callable[[], int]) -> float:
    first_count = read_counter()
    time.sleep(DEMAND_SECONDS)
    return (read_counter() - first_count) / DEMAND_SECONDS


def has_cgroup_v2() -> bool:
    return (CGROUP_ROOT / "cgroup.controllers").exists()


@contextlib.contextmanager
def enter_cgroup(pid: int, v1_controller: str) -> Iterator[Path]:
    """Moves process `pid` to a new cgroup, and to the root cgroup afterwards."""
    root = CGROUP_ROOT if has_cgroup_v2() else CGROUP_ROOT / v1_controller
    directory = root / f"slotkv-slow-node-{pid}"
    directory.mkdir()
    try:
        (directory / "cgroup.procs").write_text(str(pid))
        yield directory
    finally:
        with contextlib.suppress(ProcessLookupError):
            (root / "cgroup.procs").write_text(str(pid))
        directory.rmdir()


def find_disk(directory: Path) -> str:
    """Returns MAJOR:MINOR of the whole block device that holds `directory`."""
    number = directory.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    disk = device.parent if (device / "partition").exists() else device
    return (disk / "dev").read_text().strip()


@contextlib.contextmanager
def prepare_disk_limit(direction: str, cluster: SlotkvCluster, node: int) -> Iterator[Throttle]:
    """The severity is the share of the needed bytes. `direction` is "read" or "write"."""
    def read_counter() -> int:
        words = Path(f"/proc/{pid}/io").read_text().split()
        return int(words[words.index(f"{direction}_bytes:") + 1])

    def set_limit(rate: int | None) -> None:
        if has_cgroup_v2():
            (cgroup / "io.max").write_text(f"{disk} {direction[0]}bps={rate or 'max'}")
        else:
            (cgroup / f"blkio.throttle.{direction}_bps_device").write_text(f"{disk} {rate or 0}")

    pid, disk = cluster.list_pids()[node], find_disk(cluster.directory)
    with enter_cgroup(pid, "blkio") as cgroup:
        try:
            yield lambda share: partial(set_limit, int(share * measure_rate(read_counter)))
        finally:
            set_limit(None)


@contextlib.contextmanager
def prepare_cpu_limit(cluster: SlotkvCluster, node: int) -> Iterator[Throttle]:
    """The severity is the number of processors."""
    with enter_cgroup(cluster.list_pids()[node], "cpu") as cgroup:
        quota_path = cgroup / ("cpu.max" if has_cgroup_v2() else "cpu.cfs_quota_us")
        yield lambda count: partial(quota_path.write_text, str(int(count * CPU_PERIOD_US)))


@contextlib.contextmanager
def prepare_packet_loss(cluster: SlotkvCluster, node: int) -> Iterator[Throttle]:
    """The severity is the share of the node's incoming packets that are lost."""
    with mark_connections(cluster, node):
        run_command(["nft", f"add rule ip failover output meta skgid {NODE_GROUP_ID} mark set 1"])
        yield lambda share: partial(run_command, [
            "nft", "add rule ip failover input ct mark 1 meta mark 0 "
                   f"numgen random mod 1000 < {round(1000 * share)} drop"])


@contextlib.contextmanager
def prepare_link_limit(cluster: SlotkvCluster, node: int) -> Iterator[Throttle]:
    """The severity is the share of the needed outgoing bandwidth. The link queues 50 ms."""
    def run_tc(arguments: str) -> str:
        return run_command(["tc", *arguments.split()])

    def read_counter() -> int:
        return next(int(queue["bytes"]) for queue in json.loads(run_tc("-s -j qdisc show dev lo"))
                    if queue["kind"] == "tbf")

    def set_limit(rate: float) -> None:
        run_tc(f"qdisc replace dev lo parent 1:1 tbf rate {rate:.0f}bps burst 128kb latency 50ms")

    with mark_connections(cluster, node):
        run_tc("qdisc add dev lo root handle 1: htb")
        try:
            run_tc("class add dev lo parent 1: classid 1:1 htb rate 30gbit burst 4mb cburst 4mb")
            set_limit(3e9)
            run_command(["nft", f"add rule ip failover output meta skgid {NODE_GROUP_ID} "
                                "meta priority set 1:1"])
            yield lambda share: partial(set_limit, share * measure_rate(read_counter))
        finally:
            run_tc("qdisc delete dev lo root")
