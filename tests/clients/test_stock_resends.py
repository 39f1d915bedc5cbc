"""The default resends of stock clients apply no write twice. `make test-clients` installs them."""

import contextlib
import os
import pathlib
import signal
import subprocess

import pytest

from harness.prerequisites import report_missing_prerequisite
from harness.programs import MIB, REPOSITORY, TIMEOUT_SECONDS, wait_until
from network import find_missing_requirement, open_private_network
from test_complete_answers import CONDA_DIRECTORY, NPM_PACKAGES

DIRECTORY = pathlib.Path(__file__).parent
COMMANDS = {
    "redis-py-debian": ["/usr/bin/python3", DIRECTORY / "resend.py"],
    "redis-py-conda": [CONDA_DIRECTORY / "python", DIRECTORY / "resend.py"],
} | {package: ["node", DIRECTORY / "resend.js", package] for package in NPM_PACKAGES}
STALLING_COMMANDS = {"redis-py-conda": [CONDA_DIRECTORY / "python", DIRECTORY / "stall.py"]} | {
    package: ["node", DIRECTORY / "stall.js", package] for package in ("ioredis5", "ioredis6")}
ENVIRONMENT = os.environ | {"NODE_PATH": REPOSITORY / "build/clients/node_modules"}
NODES = range(3)


@pytest.fixture
def firewall(cluster):
    if reason := find_missing_requirement():
        report_missing_prerequisite(reason)
    with open_private_network() as private_firewall:
        yield private_firewall


@pytest.mark.parametrize("fault", ["broken_link", "restart_of_all_nodes"])
@pytest.mark.parametrize("mode", ["cluster", "standalone"])
@pytest.mark.parametrize("client", COMMANDS)
def test_default_resend_does_not_revive_a_deleted_key(cluster, firewall, client, mode, fault):
    cluster.create()
    cluster.wait_until_settled()
    with contextlib.ExitStack() as process_stack:
        process = process_stack.enter_context(subprocess.Popen(
            [*COMMANDS[client], mode, str(cluster.base_port)], text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=ENVIRONMENT))
        process_stack.callback(process.kill)
        assert process.stdout.readline() == "connected\n"
        with contextlib.ExitStack() as stack:
            for node in NODES:
                stack.enter_context(cluster.open_socket(node))  # Each port needs a connection.
                stack.enter_context(firewall.drop_replies(cluster.base_port + node))
            print(file=process.stdin, flush=True)
            observer = cluster.connect_to_cluster()
            wait_until(lambda: observer.exists("key"))
            process.send_signal(signal.SIGSTOP)
            assert observer.delete("key") == 1
        if fault == "restart_of_all_nodes":
            cluster.kill_processes(*NODES)
            cluster.run_local("start")
            cluster.wait_until_settled()
        process.send_signal(signal.SIGCONT)
        outcome = process.communicate(timeout=TIMEOUT_SECONDS)[0].splitlines()[-1]
    assert not cluster.connect_to_cluster().exists("key"), outcome
    is_resent = client.startswith(("ioredis", "redis-py-conda")) or (
        client == "redis-py-debian" and mode == "cluster")
    assert outcome.startswith("error: UNKNOWNOUTCOME" if is_resent else "error: "), outcome


@pytest.mark.parametrize("client", STALLING_COMMANDS)
def test_stalled_client_applies_each_write_once(cluster, client):
    cluster.create(memory=64 * MIB)
    cluster.wait_until_settled()
    keys = [f"{{tag}}{index}" for index in range(12_000)]  # More than the resend guard holds.
    observer = cluster.connect_to_node()
    deleted_counts = []
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(
            [*STALLING_COMMANDS[client], str(cluster.base_port), str(len(keys))], text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=ENVIRONMENT))
        stack.callback(process.kill)

        def delete_keys_until_exit():
            has_exited = process.poll() is not None
            deleted_counts.append(observer.delete(*keys[::100]))
            statistics = observer.info()
            if statistics["shed_clients"] + statistics["evicted_clients"] > 0:
                process.stdin.close()
            return has_exited

        wait_until(delete_keys_until_exit)
        assert sum(deleted_counts) == len(keys[::100])
        assert process.stdout.read() == f"{len(keys)}\n"
    assert observer.info()["shed_clients"] > 0
