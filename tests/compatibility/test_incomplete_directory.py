"""A node with a missing, truncated, stale or foreign file refuses to start, or answers correctly.

The clusters come from the archives, whose sealed segments hold the digests of long keys.
"""

import os
import pathlib
import shutil
import subprocess
import tarfile

import pytest
import redis.crc

from harness.bulk import import_client_package
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import MIB, wait_until
from released_rows import build_rows, check_rows, extract_cluster, get_archive_path, write_rows

pytestmark = pytest.mark.usefixtures("closed_archive_ports")

NODE = 2
FOREIGN_FILE_ARCHIVE = pathlib.Path(__file__).parent / "foreign_files/0.2.0-short-keys.tar.xz"
LATER_FOREIGN_FILE_ARCHIVE = FOREIGN_FILE_ARCHIVE.with_name("0.2.0-later-epochs.tar.xz")
FOREIGN_PAIR_ARCHIVE = FOREIGN_FILE_ARCHIVE.with_name("0.2.0-two-nodes.tar.xz")
STARTS = "the node starts"
SETS_ASIDE = "the node starts after it has renamed partition-0.data"

# For each file and fault: STARTS, SETS_ASIDE, or a part of the error message.
OUTCOMES = {
    "identity.json": {
        "missing": "identity.json is missing",
        "truncated": "identity.json is corrupt",
        "other node": "belongs to node 1",
        "other cluster": "come from different data directories",
        "stale": STARTS,
    },
    "storage.layout": {
        "missing": "storage.layout is missing",
        "truncated": "storage.layout is corrupt",
        "other node": "come from different data directories",
        "other cluster": "come from different data directories",
        "stale": STARTS,
    },
    "partition-0.data": {
        "other node": SETS_ASIDE,
        "swapped": SETS_ASIDE,
        "other cluster": SETS_ASIDE,
        "before upgrade": SETS_ASIDE,
        "stale": STARTS,
        "truncated": STARTS,
        "missing": STARTS,
    },
    "slot_map*": {
        "missing": STARTS,
        "truncated": STARTS,
        "other node": STARTS,
        "other cluster": "slot_maps belongs to cluster ID",
        "stale": STARTS,
    },
}
# The files of releases 0.1.0 and 0.2.0 do not name their data directory. The replicas of a
# foreign one are replaced by copies.
OUTCOMES_AT_UPGRADE = {
    ("identity.json", "missing"): "identity.json is missing",
    ("identity.json", "truncated"): "identity.json is corrupt",
    ("identity.json", "other node"): "belongs to node 1",
    ("identity.json", "other cluster"): STARTS,
    ("storage.layout", "missing"): "storage.layout is missing",
    ("storage.layout", "truncated"): "storage.layout is corrupt",
    ("storage.layout", "other cluster"): STARTS,
    ("partition-0.data", "missing"): STARTS,
    ("partition-0.data", "truncated"): SETS_ASIDE,
    ("partition-0.data", "other node"): STARTS,
    ("partition-0.data", "other cluster"): STARTS,
    ("partition-0.data", "swapped"): SETS_ASIDE,
    ("slot_map*", "missing"): "slot_maps is missing or corrupt",
    ("slot_map*", "truncated"): "slot_maps is missing or corrupt",
    ("slot_map*", "other cluster"): "slot_maps belongs to cluster ID",
}


def copy_sparsely(source, destination):
    subprocess.run(["cp", "-aT", "--sparse=always", source, destination], check=True)
    return destination


def replace_directory(directory, source):
    shutil.rmtree(directory)
    copy_sparsely(source, directory)


def extract_data_directory(release, node, output_directory):
    prefix = f"node-{node}/data"
    with tarfile.open(get_archive_path(release)) as archive:
        members = (member for member in archive if member.name.startswith(prefix))
        archive.extractall(output_directory, members)
    return output_directory / prefix


def apply_fault(directory, file_pattern, fault, source_directories):
    (path,) = directory.glob(file_pattern)
    if fault == "missing":
        path.unlink()
    elif fault == "truncated":
        os.truncate(path, path.stat().st_size // 2 if path.suffix == ".data" else 40)
    elif fault == "swapped":
        temporary_path = path.rename(directory / "swapped")
        (directory / "partition-1.data").rename(path)
        temporary_path.rename(directory / "partition-1.data")
    else:
        path.unlink()
        (source,) = source_directories[fault].glob(file_pattern)
        copy_sparsely(source, directory / source.name)


def check_start(cluster, expected_outcome, expected_rows):
    """Starts NODE, checks the outcome, and leaves the node stopped. Returns whether it started."""
    if expected_outcome not in (STARTS, SETS_ASIDE):
        cluster.run_local("start-node", "--node", NODE, expected_status=1)
        error = (cluster.directory / f"node-{NODE}/log").read_text().splitlines()[-1]
        assert expected_outcome in error and "empty the data directory" in error
        return False
    cluster.run_local("start-node", "--node", NODE)
    cluster.run_cli("cluster", "wait-healthy")
    cluster.wait_until_settled()
    cluster.list_keys_of_leader(NODE, 1)
    check_rows(cluster.connect_to_cluster(), expected_rows)
    cluster.run_cli("cluster", "verify")
    cluster.kill_processes(NODE)
    directory = cluster.get_data_directory(NODE)
    assert expected_outcome == STARTS or (directory / "partition-0.data.damaged").exists()
    for path in directory.glob("*.damaged"):
        path.unlink()
    return True


@pytest.mark.parametrize("file_pattern", OUTCOMES)
def test_fault_in_current_format(cluster, other_cluster, tmp_path, file_pattern):
    rows = build_rows("0.2.0")
    other_cluster.create(memory=64 * MIB, disk=128 * MIB)
    write_rows(other_cluster.connect_to_cluster(), dict.fromkeys(rows, b"foreign"))
    other_cluster.kill_processes(0, 1, 2)
    extract_cluster(cluster, "0.2.0")
    directory = cluster.get_data_directory(NODE)
    sources = {
        "other node": cluster.get_data_directory(1),
        "other cluster": other_cluster.get_data_directory(NODE),
        "before upgrade": copy_sparsely(directory, tmp_path / "before upgrade"),
    }
    cluster.run_local("start")
    cluster.wait_until_settled()
    # Only the upgrade changes the identity and the layout.
    sources["stale"] = sources["before upgrade"]
    if file_pattern == "partition-0.data":
        sources["stale"] = copy_sparsely(directory, tmp_path / "stale")
    changes = {key: b"new" if rows[key] is None else None for key in list(rows)[::4]}
    write_rows(cluster.connect_to_cluster(), changes)
    cluster.kill_processes(NODE)

    for fault, expected_outcome in OUTCOMES[file_pattern].items():
        print(fault)
        (path,) = directory.glob(file_pattern)
        intact_path = copy_sparsely(path, tmp_path / "intact")
        apply_fault(directory, file_pattern, fault, sources)
        if not check_start(cluster, expected_outcome, rows | changes):
            intact_path.replace(path)
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("release, other_release", [("0.1.0", "0.2.0"), ("0.2.0", "0.1.0")])
def test_fault_in_released_format(cluster, tmp_path, release, other_release):
    extract_cluster(cluster, release)
    directory = cluster.get_data_directory(NODE)
    released_directory = copy_sparsely(directory, tmp_path / "released")
    sources = {
        "other node": copy_sparsely(cluster.get_data_directory(1), tmp_path / "other node"),
        "other cluster": extract_data_directory(other_release, NODE, tmp_path),
    }
    cluster.run_local("start")
    cluster.kill_processes(NODE)

    for (file_pattern, fault), expected_outcome in OUTCOMES_AT_UPGRADE.items():
        print(file_pattern, fault)
        replace_directory(directory, released_directory)
        apply_fault(directory, file_pattern, fault, sources)
        check_start(cluster, expected_outcome, build_rows(release))
    shutil.rmtree(tmp_path)


def test_foreign_file_with_other_epochs_is_refused_at_the_upgrade(cluster):
    """Another cluster of 0.2.0 wrote the file after a failover, with short keys only."""
    extract_cluster(cluster, "0.2.0")
    directory = cluster.get_data_directory(NODE)
    with tarfile.open(LATER_FOREIGN_FILE_ARCHIVE) as archive:
        archive.extractall(directory)
    # A refused start must not make the file pass at the next one.
    for refusal_count in (1, 2):
        cluster.run_local("start", expected_status=1)
        log = directory.with_name("log").read_text()
        assert log.count("partition-0.data and the stored slot map come from") == refusal_count

    (directory / "partition-0.data").unlink()
    cluster.run_local("start")
    cluster.wait_until_settled()
    check_rows(cluster.connect_to_cluster(), build_rows("0.2.0"))
    cluster.run_cli("cluster", "verify")


def test_foreign_file_without_long_keys_is_not_served_after_the_upgrade(cluster):
    """Another cluster of 0.2.0 wrote the file, with the value b"foreign" for each short key.

    Its slots have the same epochs as those of this cluster.
    """
    extract_cluster(cluster, "0.2.0")
    with tarfile.open(FOREIGN_FILE_ARCHIVE) as archive:
        archive.extractall(cluster.get_data_directory(NODE))
    cluster.run_local("start")
    cluster.wait_until_settled()
    check_rows(cluster.connect_to_cluster(), build_rows("0.2.0"))


def start_with_foreign_files(cluster, members):
    """Nodes 1 and 2 get `members`: each an archive and the name of a partition-0.data in it.

    Node 0 has lost its partitions, so none of its logs is the longest.
    """
    extract_cluster(cluster, "0.2.0")
    for path in cluster.get_data_directory(0).glob("partition-*.data"):
        path.unlink()
    for node, (archive_path, name) in enumerate(members, 1):
        with (tarfile.open(archive_path) as archive,
              open(cluster.get_data_directory(node) / "partition-0.data", "wb") as file):
            shutil.copyfileobj(archive.extractfile(name), file)
    start = cluster.programs.start_process("slotkv", "local", "start", "--directory",
                                           cluster.directory)
    log_paths = [cluster.get_data_directory(node).with_name("log") for node in range(3)]
    wait_until(lambda: start.poll() is not None or any(
        path.exists() and "does not serve" in path.read_text() for path in log_paths))
    start.kill()


def list_served_keys(cluster):
    """Returns the short keys of the archives' first partition for which a get succeeds."""
    keys = [key for key, value in build_rows("0.2.0").items()
            if value and len(key) <= 16 and redis.crc.key_slot(key) % 2 == 0]
    slotkv = import_client_package()
    with slotkv.Client(cluster.seed, password="", timeout=5) as client:
        try:
            client.get_many(keys)
        except slotkv.RequestError as error:
            return [key for key, status in zip(keys, error.statuses)
                    if status in (slotkv.Status.OK, slotkv.Status.NOT_FOUND)]
    return keys


def test_foreign_file_on_two_nodes_is_not_served_after_the_upgrade(cluster):
    start_with_foreign_files(cluster, 2 * [(FOREIGN_FILE_ARCHIVE, "partition-0.data")])
    assert list_served_keys(cluster) == []


def test_long_keys_expose_all_slots_of_two_foreign_files(cluster):
    """Each node gets the other's file, which it cannot tell from one of another cluster."""
    start_with_foreign_files(cluster, [
        (get_archive_path("0.2.0"), f"node-{node}/data/partition-0.data") for node in (2, 1)])
    assert list_served_keys(cluster) == []


@mark_known_bug("two files of another cluster with only short keys pass for two healthy replicas")
def test_two_foreign_files_without_long_keys_are_not_served_after_the_upgrade(cluster):
    start_with_foreign_files(cluster, [
        (FOREIGN_PAIR_ARCHIVE, f"node-{node}/data/partition-0.data") for node in (1, 2)])
    served_keys = list_served_keys(cluster)
    with expect_known_bug():
        assert served_keys == []
