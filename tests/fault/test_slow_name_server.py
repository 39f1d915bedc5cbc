"""A client connects although lookups of a host name take longer than an attempt to connect."""

import socket

import pytest

from harness.programs import TIMEOUT_SECONDS, finish_process


@pytest.fixture
def name_server(partitionable_experiment):
    """A socket that gets the queries of the private network, and answers none."""
    partitionable_experiment.cluster.create(cores=1)
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 53))
        server.settimeout(TIMEOUT_SECONDS)
        yield server


def start_put(cluster, directory, lookup_seconds):
    """Each lookup waits for the name server, and then finds the seed's name in /etc/hosts."""
    files = {"nsswitch.conf": "hosts: dns files\n", "hosts": "127.0.0.1 node.test\n",
             "resolv.conf": "nameserver 127.0.0.1\nsearch .\n"
                            f"options timeout:{lookup_seconds} attempts:1\n"}
    for name, text in files.items():
        (directory / name).write_text(text)
    mounts = " && ".join(f'mount --bind "$0/{name}" /etc/{name}' for name in files)
    return cluster.programs.start_process(
        "unshare", "--mount", "sh", "-c",
        f"{mounts} && slotkv put key value --timeout 25 --seed node.test:{cluster.base_port}",
        directory)


def test_client_connects_after_a_slow_lookup(cluster, name_server, tmp_path):
    finish_process(start_put(cluster, tmp_path, lookup_seconds=3))
    assert name_server.recv(512)
    assert cluster.run_cli("get", "key").stdout == b"value"


def test_client_does_not_await_a_lost_query(cluster, name_server, tmp_path):
    process = start_put(cluster, tmp_path, lookup_seconds=30)
    assert name_server.recv(512)
    name_server.close()  # The queries of later lookups are refused at once.
    finish_process(process)
    assert cluster.run_cli("get", "key").stdout == b"value"
