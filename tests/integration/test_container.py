"""The commands and probes of packaging/container/slotkv.yaml, under its seccomp profile."""

import errno
import json
import pathlib
import re
import signal
import sys
import urllib.request

import pytest
import yaml

from harness.programs import finish_process, format_flags, wait_until

CONTAINER_DIRECTORY = pathlib.Path(__file__).parents[2] / "packaging/container"
LAUNCHER_PATH = pathlib.Path(__file__).parent / "harness/run_with_seccomp.py"
CHECK_COMMAND = ["slotkv-server", "--check-config",
                 *format_flags(data_directory="d", etcd="127.0.0.1:1", memory="1GiB", disk="1GiB")]


def make_launcher(profile):
    return [sys.executable, LAUNCHER_PATH, json.dumps(profile)]


def read_container(kind):
    documents = yaml.safe_load_all((CONTAINER_DIRECTORY / "slotkv.yaml").read_text())
    [document] = [document for document in documents if document["kind"] == kind]
    return document["spec"]["template"]["spec"]["containers"][0]


class StatefulSet:
    """Runs each pod as a process with a loopback address of its own."""

    def __init__(self, cluster, directory):
        self.programs, self.directory = cluster.programs, directory
        self.container = read_container("StatefulSet")
        etcd_address = cluster.get_local_status()["etcd"][0]["address"]
        self.etcd_address = etcd_address.replace("127.0.0.1", "localhost")  # Runs the resolver.
        self.ports = {port["name"]: cluster.base_port + 10 + index
                      for index, port in enumerate(self.container["ports"])}
        profile = json.loads((CONTAINER_DIRECTORY / "seccomp.json").read_text())
        # A program could ignore the error of a system call that the profile lacks.
        self.launcher = make_launcher(profile | {"defaultAction": "SCMP_ACT_KILL_PROCESS"})
        self.processes, self.hosts = {}, {}

    def expand_arguments(self, container, ordinal=None):
        replacements = {
            "$(POD_NAME)": f"slotkv-{ordinal}", "$(POD_IP)": self.hosts.get(ordinal),
            "etcd:2379": self.etcd_address, "/etc/slotkv": str(self.directory),
            "/var/lib/slotkv": f"{self.directory}/{ordinal}", "90GiB": "1GiB",
            **{f":{port['containerPort']}": f":{self.ports[port['name']]}"
               for port in self.container["ports"]},
        }
        pattern = re.compile("|".join(map(re.escape, replacements)))
        return [pattern.sub(lambda match: replacements[match[0]], argument)
                for argument in [*container["args"], "--cluster-name=pods"]]

    def start_pod(self, ordinal, host):
        self.hosts[ordinal] = host
        (self.directory / str(ordinal)).mkdir(exist_ok=True)
        self.processes[ordinal] = self.programs.start_process(
            *self.launcher, "slotkv-server", *self.expand_arguments(self.container, ordinal),
            *format_flags(cores=1, memory="128MiB", log_level="error"))

    def stop_pod(self, ordinal):
        self.processes[ordinal].send_signal(signal.SIGTERM)
        assert "reload failed" not in finish_process(self.processes.pop(ordinal)).stderr

    def passes_probe(self, ordinal, probe):
        assert self.processes[ordinal].poll() is None, self.processes[ordinal].stderr.read()
        request = self.container[probe]["httpGet"]
        url = f"http://{self.hosts[ordinal]}:{self.ports[request['port']]}{request['path']}"
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url):
                return True
        except OSError:
            return False

    def wait_until_ready(self):
        wait_until(lambda: all(self.passes_probe(ordinal, probe) for ordinal in self.processes
                               for probe in ("startupProbe", "livenessProbe", "readinessProbe")))

    def run_cli(self, ordinal, *arguments):
        return self.programs.run_command(
            *self.launcher, "slotkv", *arguments,
            *format_flags(seed=f"{self.hosts[ordinal]}:{self.ports['client']}",
                          password_file=self.directory / "admin-password"))


def test_pods_survive_a_rolling_restart_with_new_addresses(cluster, tmp_path):
    cluster.create(cores=1, memory="128MiB")
    cluster.kill_processes(0, 1, 2)
    for name in ("password", "admin-password", "peer-secret", "etcd-password"):
        (tmp_path / name).write_text(f"{name} s3cr3t")
    pods, job = StatefulSet(cluster, tmp_path), read_container("Job")
    for ordinal in range(4):
        pods.start_pod(ordinal, f"127.0.1.{10 + ordinal}")
    wait_until(lambda: pods.passes_probe(0, "startupProbe"))
    assert not pods.passes_probe(0, "readinessProbe")
    cluster.programs.run_command(*pods.launcher, *job["command"], *pods.expand_arguments(job))
    pods.wait_until_ready()

    for ordinal in reversed(range(4)):
        pods.processes[ordinal].send_signal(signal.SIGHUP)
        pods.stop_pod(ordinal)
        pods.run_cli((ordinal + 1) % 4, "put", f"key{ordinal}", "value")
        # All but the first get the address that the previous pod has released.
        pods.start_pod(ordinal, f"127.0.1.{11 + ordinal}")
        pods.wait_until_ready()
    pods.run_cli(0, "cluster", "wait-healthy")
    pods.run_cli(0, "cluster", "verify")
    pods.run_cli(0, "dump", tmp_path / "dump")
    for ordinal in range(4):
        assert pods.run_cli(ordinal, "get", f"key{ordinal}").stdout == b"value"
    pods.run_cli(0, "restore", tmp_path / "dump", "--merge")


@pytest.mark.parametrize("name", ["io_uring_setup", "io_uring_register", "io_uring_enter"])
def test_check_config_detects_blocked_io_uring(programs, name):
    rule = {"action": "SCMP_ACT_ERRNO", "errnoRet": errno.EPERM, "names": [name]}
    launcher = make_launcher({"defaultAction": "SCMP_ACT_ALLOW", "syscalls": [rule]})
    assert "use a seccomp profile" in programs.get_error(*launcher, *CHECK_COMMAND, "--node=0")


@pytest.mark.parametrize("text", ["slotkv", "slotkv-", "slotkv-a", "slotkv-4096", "1-2"])
def test_node_name_needs_an_ordinal(programs, text):
    assert "--node: " in programs.get_error(*CHECK_COMMAND, f"--node={text}")
