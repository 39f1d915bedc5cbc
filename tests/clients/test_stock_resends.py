"""The default resends of stock clients apply no write twice. `make test-clients` installs them."""

import contextlib
import os
import pathlib
import signal
import subprocess

import pytest

from harness.programs import REPOSITORY, TIMEOUT_SECONDS, wait_until
from network import find_missing_requirement, open_private_network
from test_complete_answers import CONDA_DIRECTORY, NPM_PACKAGES

DIRECTORY = pathlib.Path(__file__).parent
COMMANDS = {
    "redis-py-debian": ["/usr/bin/python3", DIRECTORY / "resend.py"],
    "redis-py-conda": [CONDA_DIRECTORY / "python", DIRECTORY / "resend.py"],
} | {package: ["node", DIRECTORY / "resend.js", package] for package in NPM_PACKAGES}
NODES = range(3)


@pytest.fixture
def firewall(cluster):
    if reason := find_missing_requirement():
        (pytest.fail if os.environ.get("CI") else pytest.skip)(reason)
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
            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            env=os.environ | {"NODE_PATH": REPOSITORY / "build/clients/node_modules"}))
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
