"""The data of every release opens, whole."""

import contextlib
import itertools
import lzma
import os
import re
import shutil
import subprocess
import time

import pytest
import redis

from harness.bulk import list_tables, read_values, start_cli
from harness.file_systems import mount_file_system
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import (
    KIB, MAX_KEY_BYTES, MAX_VALUE_BYTES, MIB, TIMEOUT_SECONDS, finish_process, wait_until
)
from released_rows import (
    DUMP_SUFFIX, EXPIRING_KEY_PREFIX, build_rows, check_rows, extract_cluster, get_dump_path,
    list_releases, write_rows
)
from released_tables import build_table_arrays, check_tables, get_table_states, is_row_key

pytestmark = pytest.mark.usefixtures("closed_archive_ports")


@pytest.mark.parametrize("release", list_releases())
def test_released_cluster_opens_and_accepts_writes(cluster, tmp_path, release):
    extract_cluster(cluster, release)
    rows = build_rows(release)

    cluster.run_local("start")
    cluster.wait_until_settled()
    check_rows(cluster.connect_to_cluster(), rows, release)
    check_tables(cluster, tmp_path, get_table_states(release))
    cluster.run_cli("cluster", "verify")
    plain_keys = {key for key in read_values(cluster)
                  if not is_row_key(key) and not key.startswith(b"slotkv:")}
    assert plain_keys == {key for key, value in rows.items() if value is not None}
    assert list(cluster.directory.glob("*/data/*.damaged")) == []

    changes = {key: b"new" if rows[key] is None else None for key in list(rows)[::2]}
    changes[EXPIRING_KEY_PREFIX.ljust(MAX_KEY_BYTES)] = b"w" * MAX_VALUE_BYTES
    write_rows(cluster.connect_to_cluster(), changes)
    cluster.run_local("stop")
    cluster.run_local("start")
    kept_rows = {key: value for key, value in rows.items() if key not in changes}
    check_rows(cluster.connect_to_cluster(), kept_rows, release)
    check_rows(cluster.connect_to_cluster(), changes, release, is_rewritten=True)
    check_tables(cluster, tmp_path, get_table_states(release))


def test_dropping_the_unfinished_tables_leaves_only_the_rows_of_live_ones(cluster, tmp_path):
    extract_cluster(cluster, "0.3.0")
    cluster.run_local("start")
    states = get_table_states("0.3.0")
    live_states = {name: state for name, state in states.items() if state == "live"}
    for name in states.keys() - live_states.keys():
        # The command fails if the cluster has already finished an interrupted drop.
        start_cli(cluster, "table", "drop", name).communicate(timeout=TIMEOUT_SECONDS)
    expected_count = sum(len(build_table_arrays(name)[0]) for name in live_states)
    wait_until(lambda: sum(map(is_row_key, read_values(cluster))) == expected_count)
    wait_until(lambda: list_tables(cluster).keys() == live_states.keys())
    check_tables(cluster, tmp_path, live_states)


@pytest.mark.parametrize("release", list_releases(DUMP_SUFFIX))
def test_released_dump_is_restored(cluster, tmp_path, release):
    path = tmp_path / "dump"
    path.write_bytes(lzma.decompress(get_dump_path(release).read_bytes()))
    cluster.create()
    cluster.run_cli("restore", path)
    check_rows(cluster.connect_to_cluster(), build_rows(release))
    check_tables(cluster, tmp_path, get_table_states(release, is_dump=True))


def fill_file_system(directory):
    """Allocates files until not even one block is left."""
    subprocess.run(["sync", "--file-system", directory], check=True)
    for index in itertools.count():
        with open(directory / f"filler-{index}", "wb") as file:
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free + 1)
            if os.fstat(file.fileno()).st_blocks == 0:
                return


@contextlib.contextmanager
def copy_to_full_file_system(cluster, tmp_path, sparse_mode, free_bytes=0):
    """Moves the data of node 2 to a file system of its own, fills that, and yields its path."""
    directory = cluster.get_data_directory(2)
    source_directory = directory.rename(directory.with_name("released"))
    directory.mkdir()
    with mount_file_system(directory, tmp_path / "image", 200 * MIB, "mkfs.ext4 -m0 -b4096"):
        subprocess.run(["cp", "-rT", f"--sparse={sparse_mode}", source_directory, directory],
                       check=True)
        reservation_path = directory / "reservation"
        reservation_path.write_bytes(bytes(free_bytes))
        fill_file_system(directory)
        reservation_path.unlink()
        yield directory


@pytest.mark.parametrize("release, timeout_seconds", [
    ("0.2.0", TIMEOUT_SECONDS),
    pytest.param("0.1.0", 10, marks=mark_known_bug("the new file slot_maps needs space")),
])
def test_upgrade_needs_no_free_space(cluster, tmp_path, release, timeout_seconds):
    extract_cluster(cluster, release)
    with copy_to_full_file_system(cluster, tmp_path, "never"):
        with expect_known_bug(match="exited with 1"):
            cluster.run_local("start", "--timeout", timeout_seconds)
        cluster.wait_until_settled()
        check_rows(cluster.connect_to_cluster(), build_rows(release))
        cluster.run_cli("cluster", "verify")


def test_upgrade_from_the_first_release_needs_only_a_few_blocks(cluster, tmp_path):
    extract_cluster(cluster, "0.1.0")
    with copy_to_full_file_system(cluster, tmp_path, "never", free_bytes=256 * KIB):
        cluster.run_local("start")
        cluster.wait_until_settled()
        check_rows(cluster.connect_to_cluster(), build_rows("0.1.0"))


def test_sparse_copy_waits_for_free_space(cluster, tmp_path):
    extract_cluster(cluster, "0.2.0")
    with copy_to_full_file_system(cluster, tmp_path, "always") as directory:
        start = cluster.programs.start_process(
            "slotkv", "local", "start", "--directory", cluster.directory)
        log_path = directory.with_name("log")
        wait_until(lambda: log_path.exists() and "waits for free space" in log_path.read_text())
        [process] = cluster.get_processes(2)
        # The node retries every 0.2 s. The assertions below hold after any delay.
        time.sleep(1)
        assert start.poll() is None
        assert " recovered " not in log_path.read_text()

        for path in directory.glob("filler-*"):
            path.unlink()
        finish_process(start)
        cluster.wait_until_settled()
        assert cluster.get_pids()[2] == process.pid
        assert re.search(r" recovered [1-9]\d* keys", log_path.read_text())
        rows = build_rows("0.2.0")
        check_rows(cluster.connect_to_cluster(), rows)
        cluster.run_cli("cluster", "verify")

        changes = {key: b"new" for key in list(rows)[::2]}
        write_rows(cluster.connect_to_cluster(), changes)
        cluster.run_local("stop")
        cluster.run_local("start")
        cluster.wait_until_settled()
        check_rows(cluster.connect_to_cluster(), rows | changes)
        cluster.run_cli("cluster", "verify")
        assert list(cluster.directory.glob("*/data/*.damaged")) == []


def test_empty_node_replaces_a_full_upgraded_one(cluster):
    extract_cluster(cluster, "0.2.0")
    cluster.run_local("start")
    cluster.wait_until_settled()
    client = cluster.connect_to_cluster()
    with pytest.raises(redis.ResponseError, match="DISKFULL"):
        for index in itertools.count():
            client.set(f"filler-{index}", bytes(30 * KIB))
    cluster.kill_processes(2)
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.run_local("start")
    cluster.run_cli("cluster", "wait-healthy")
    cluster.run_cli("cluster", "verify")
