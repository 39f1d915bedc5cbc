"""The data of every release opens, whole."""

import contextlib
import itertools
import json
import os
import shutil
import subprocess

import pytest

from harness.programs import MAX_KEY_BYTES, MAX_VALUE_BYTES, TIMEOUT_SECONDS
from released_rows import (
    EXPIRING_KEY_PREFIX, build_rows, check_rows, extract_cluster, list_releases, write_rows
)

pytestmark = pytest.mark.usefixtures("closed_archive_ports")


@pytest.mark.parametrize("release", list_releases())
def test_released_cluster_opens_and_accepts_writes(cluster, release):
    extract_cluster(cluster, release)
    rows = build_rows(release)

    cluster.run_local("start")
    cluster.wait_until_settled()
    check_rows(cluster.connect_to_cluster(), rows)
    report = json.loads(cluster.run_cli("cluster", "verify", "--json").stdout)
    assert report["key_count"] == sum(value is not None for value in rows.values())
    assert list(cluster.directory.glob("*/data/*.damaged")) == []

    changes = {key: b"new" if rows[key] is None else None for key in list(rows)[::2]}
    changes[EXPIRING_KEY_PREFIX.ljust(MAX_KEY_BYTES)] = b"w" * MAX_VALUE_BYTES
    write_rows(cluster.connect_to_cluster(), changes)
    cluster.run_local("stop")
    cluster.run_local("start")
    check_rows(cluster.connect_to_cluster(), rows | changes)


def fill_file_system(directory):
    """Allocates files until not even one block is left."""
    subprocess.run(["sync", "--file-system", directory], check=True)
    for index in itertools.count():
        with open(directory / f"filler-{index}", "wb") as file:
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free + 1)
            if os.fstat(file.fileno()).st_blocks == 0:
                return


@pytest.mark.parametrize("release, sparse_mode, timeout_seconds", [
    ("0.2.0", "never", TIMEOUT_SECONDS),
    pytest.param("0.2.0", "always", 10, marks=pytest.mark.xfail(
        strict=False, reason="a write to a hole or a shared block needs space")),
    pytest.param("0.1.0", "never", 10, marks=pytest.mark.xfail(
        strict=False, reason="the new file slot_maps needs space")),
])
def test_upgrade_needs_no_free_space(cluster, tmp_path, release, sparse_mode, timeout_seconds):
    extract_cluster(cluster, release)
    directory = cluster.get_data_directory(2)
    source_directory = directory.rename(directory.with_name("released"))
    directory.mkdir()
    # A tmpfs would do, but has larger sectors than the archived directory.
    result = subprocess.run(
        ["sh", "-c", 'mkfs.ext4 -q -m0 -b4096 "$0" 200M && mount -o loop "$0" "$1"',
         tmp_path / "image", directory], capture_output=True, text=True, check=False)
    if result.returncode != 0:
        pytest.skip(f"cannot mount a file system: {result.stderr}")
    try:
        subprocess.run(["cp", "-rT", f"--sparse={sparse_mode}", source_directory, directory],
                       check=True)
        fill_file_system(directory)
        cluster.run_local("start", "--timeout", timeout_seconds)
        cluster.wait_until_settled()
        check_rows(cluster.connect_to_cluster(), build_rows(release))
        cluster.run_cli("cluster", "verify")
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
        (tmp_path / "image").unlink()
