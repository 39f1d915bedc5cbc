# Depends on timing
"""A cluster returns to a cold copy while its clients are idle, and a follower is then replaced.

Later the clocks of that node, the leader and the clients stop, and other voters overwrite a key.
In the control run, the cluster restarts without returning to the copy.
"""

import binascii
import os
import select
import shutil
import signal
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import slotkv
from harness import (
    IS_CONTROL_RUN,
    NetworkCluster,
    enter_network_namespace,
    execute_resp,
    find_key_of_slot,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)

SLOT = 100
KEY = find_key_of_slot(SLOT)
OTHER_KEYS = [
    key for index in range(40) if binascii.crc_hqx(key := b"other%d" % index, 0) % 16384 != SLOT
]
CLIENT_COUNT = 12
PAUSED_NODES = (0, 1)
FOLLOWER_READS = "off"
CLOCK_LIBRARY_SOURCE = b"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile long* pause_seconds;

__attribute__((constructor)) static void MapPauseFile(void) {
  const int file = open(getenv("PAUSE_FILE"), O_RDONLY);
  pause_seconds = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, file, 0);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!pause_seconds) return syscall(SYS_clock_gettime, clock, time);
  long seconds;
  int result;
  do {
    seconds = *pause_seconds;
    result = syscall(SYS_clock_gettime, clock, time);
  } while (seconds != *pause_seconds);
  if (clock == CLOCK_REALTIME || clock == STOPPED_CLOCK) time->tv_sec -= seconds;
  return result;
}
"""


def run_clients(seed):
    """Reads all keys until a line arrives, and then prints each client's value of KEY."""
    clients = [
        slotkv.Client(seed, follower_reads=FOLLOWER_READS, timeout=30, spin_duration=0)
        for _ in range(CLIENT_COUNT)
    ]
    pool = ThreadPoolExecutor(CLIENT_COUNT)
    print(set(pool.map(lambda client: client.get(KEY), clients)), flush=True)
    sys.stdin.readline()
    while not select.select([sys.stdin], [], [], 0.002)[0]:
        for client in clients:
            client.get_many([KEY, *OTHER_KEYS])
    sys.stdin.readline()
    print("idle", flush=True)
    sys.stdin.readline()
    print(*pool.map(lambda client: client.get(KEY).decode(), clients), flush=True)


class PausableCluster(NetworkCluster):
    def create_clock_prefix(self, clock):
        library_path = self.directory / f"{clock}.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", f"-DSTOPPED_CLOCK={clock}", "-o", library_path, "-xc", "-"],
            input=CLOCK_LIBRARY_SOURCE,
            check=True,
        )
        return ["env", f"LD_PRELOAD={library_path}", f"PAUSE_FILE={self.directory / 'pause'}"]

    def spawn_process(self, command, log_name):
        if log_name in [f"node{node}" for node in PAUSED_NODES]:
            command = [*self.create_clock_prefix("CLOCK_BOOTTIME"), *command]
        return super().spawn_process(command, log_name)

    def set_pause_seconds(self, seconds):
        descriptor = os.open(self.directory / "pause", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, struct.pack("l", seconds))
        os.close(descriptor)

    def run_nft(self, script):
        for node in PAUSED_NODES:
            command = [*self.get_command_prefix(node), "nft", "-f", "-"]
            subprocess.run(command, input=script, text=True, check=True)

    def restart_cluster(self, source=None, destination=None):
        """Meanwhile copies all directories from `source` to `destination`: "data" or "copy"."""
        for process in self.processes:
            if process.args[0] == "etcd":
                process.kill()
                process.wait()
        self.stop_nodes(*self.list_running_nodes())
        names = [f"node{node}" for node in range(self.node_count)]
        names += [f"etcd-{host}" for host in self.etcd_hosts]
        for name in names if source else []:
            paths = {"data": self.directory / name, "copy": self.directory / f"copy-{name}"}
            shutil.rmtree(paths[destination], ignore_errors=True)
            command = ["cp", "-a", "--reflink=never", paths[source], paths[destination]]
            subprocess.run(command, check=True)
        self.start_etcd()
        for node in range(self.node_count):
            self.start_node(node)
        require_condition(self.wait_until_settled(), "the restarted cluster did not settle")

    def move_slot(self, *flags):
        return self.run_command("move-slots", "--slots", SLOT, *flags).returncode == 0


def check_get():
    cluster = PausableCluster(5, read_mode="client_clock", disk="128MiB")
    cluster.set_pause_seconds(0)
    cluster.start_cluster()
    for node in (2, 1, 0):
        require_condition(
            any(cluster.move_slot("--to", node, "--from", source) for source in (3, 4)),
            f"slot {SLOT} did not move to node {node}",
        )
    require_condition(execute_resp(cluster.get_address(0), "SET", KEY, "old") == "OK", "SET failed")
    cluster.restart_cluster("data", "copy")
    # Each registration raises the map version by a random gap.
    for _ in range(3):
        cluster.restart_cluster()
    client_prefix = cluster.create_clock_prefix("CLOCK_MONOTONIC")
    client = subprocess.Popen(
        [*client_prefix, sys.executable, __file__, "--client", cluster.get_address(0)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        bufsize=1,
    )
    cluster.processes.append(client)
    require_condition(client.stdout.readline() == "{b'old'}\n", "the first gets failed")
    client_version = cluster.get_status()["version"]
    cluster.restart_cluster(*(() if IS_CONTROL_RUN else ("copy", "data")))
    require_condition(cluster.move_slot("--to", 3, "--from", 1), "the move failed")
    require_condition(cluster.move_slot("--to", 0), "the leader's return failed")
    require_condition(
        IS_CONTROL_RUN or cluster.get_status()["version"] < client_version,
        "the map version did not decrease",
    )
    client.stdin.write("\n")
    time.sleep(6)
    log_message(cluster.describe_status())

    # A paused machine queues no packet.
    hosts = ", ".join(cluster.get_host(node) for node in (2, 3, 4))
    processes = [client, *(cluster.nodes[node] for node in PAUSED_NODES)]
    client.stdin.write("\n")
    client.stdout.readline()
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    rules = (
        "add table ip faults\n"
        "add chain ip faults input { type filter hook input priority 0; }\n"
        f"add rule ip faults input ip saddr {{ {hosts} }} tcp dport != {cluster.etcd_port} drop\n"
    )
    cluster.run_nft(f"{rules}add rule ip faults input tcp sport {cluster.etcd_port} drop\n")
    require_condition(
        wait_until(lambda: execute_resp(cluster.get_address(3), "SET", KEY, "new") == "OK", 20),
        "the second SET failed",
    )
    # The host of the paused processes stays cut off for 0.5 s after it resumes.
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    client.stdin.write("\n")
    pause_seconds = int(time.monotonic() - start_time) + 1
    time.sleep(start_time + pause_seconds - time.monotonic())
    cluster.set_pause_seconds(pause_seconds)
    for process in processes:
        process.send_signal(signal.SIGCONT)
    time.sleep(0.5)
    cluster.run_nft("delete table ip faults\n")
    subprocess.run(["nft", "delete", "table", "ip", "faults"], check=True)
    values = client.stdout.readline().split()
    require_condition(len(values) == CLIENT_COUNT, "the last gets failed")
    return "old" not in values, f"{values.count('old')} of {CLIENT_COUNT} gets were stale"


if "--client" in sys.argv:
    run_clients(sys.argv[-1])
else:
    enter_network_namespace()
    run_scenario(check_get)
