"""A slot of format 1 or 2 serves once two replicas have equal contents.

The archives hold idle clusters. To get other states, these tests run an archived cluster, and put
its released layout files back. The next start then migrates and compares every replica again.
"""

import concurrent.futures
import contextlib
import itertools
import re
import subprocess
import tarfile

import pytest

from harness.bulk import connect_native_client, import_client_package, start_cli
from harness.programs import wait_until
from released_rows import build_rows, check_rows, extract_cluster, get_archive_path

pytestmark = pytest.mark.usefixtures("closed_archive_ports")

RELEASE = "0.2.0"
NODES = (0, 1, 2)


@pytest.fixture(autouse=True)
def start_cluster(cluster):
    extract_cluster(cluster, RELEASE)
    cluster.run_local("start")
    cluster.wait_until_settled()


def restore_released_layouts(cluster):
    with tarfile.open(get_archive_path(RELEASE)) as archive:
        members = (member for member in archive if member.name.endswith("/storage.layout"))
        archive.extractall(cluster.directory, members)


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGTERM"])
def test_cluster_that_stopped_under_writes_needs_no_operator(cluster, signal_name):
    slotkv = import_client_package()
    keys_by_writer = [[b"%d:%d" % (writer, index) for index in range(300)] for writer in range(4)]
    acknowledged_versions = [0] * len(keys_by_writer)

    def write_versions(writer):
        with contextlib.suppress(slotkv.Error):
            for version in itertools.count(1):
                client.put_many(dict.fromkeys(keys_by_writer[writer], b"%d" % version))
                acknowledged_versions[writer] = version

    with concurrent.futures.ThreadPoolExecutor() as pool, connect_native_client(cluster) as client:
        results = pool.map(write_versions, range(len(keys_by_writer)))
        wait_until(lambda: min(acknowledged_versions) >= 20)
        if signal_name == "SIGKILL":
            cluster.kill_processes(*NODES)
        else:
            cluster.run_local("stop")
    list(results)

    restore_released_layouts(cluster)
    cluster.run_local("start")
    cluster.wait_until_settled()
    assert all(log.count("from format 2") == 2 for log in cluster.read_node_logs().values())
    check_rows(cluster.connect_to_cluster(), build_rows(RELEASE))
    with connect_native_client(cluster) as client:
        for keys, version in zip(keys_by_writer, acknowledged_versions):
            assert {int(value) for value in client.get_many(keys)} <= {version, version + 1}
    cluster.run_cli("cluster", "verify")


def test_longest_log_that_no_other_node_has_awaits_the_operator(cluster, tmp_path):
    def copy_directory(source, destination):
        subprocess.run(["cp", "-aT", "--sparse=always", source, destination], check=True)

    directories = {node: cluster.get_data_directory(node) for node in (1, 2)}
    for node, directory in directories.items():
        copy_directory(directory, tmp_path / str(node))
    for value in ("first", "second", "third"):
        cluster.run_cli("put", "key", value)
    cluster.run_cli("cluster", "verify")
    cluster.kill_processes(*NODES)
    for node, directory in directories.items():
        for path in (tmp_path / str(node)).glob("*.data"):
            path.replace(directory / path.name)

    restore_released_layouts(cluster)
    # This command would kill the nodes at its timeout.
    start = cluster.programs.start_process(
        "slotkv", "local", "start", "--directory", cluster.directory, "--timeout", 3600)
    warning = re.compile("slot 12539 does not serve, .* in partition-1.data of node 0")
    wait_until(lambda: any(map(warning.search, cluster.read_node_logs().values())))
    start.kill()
    start.wait()
    assert cluster.run_cli("get", "key", "--timeout", 1, expected_status=1).stderr

    cluster.kill_processes(1, 2)
    for directory in directories.values():
        for path in directory.glob("*.data"):
            path.unlink()
    for node in directories:
        cluster.run_local("start-node", "--node", node)
    command = ("cluster", "force-recover", "--accept-data-loss", "--stopped-nodes", "0,1,2")
    wait_until(lambda: start_cli(cluster, *command).wait() == 0)
    cluster.run_local("start")
    assert cluster.run_cli("get", "key").stdout.strip() == b"third"
