"""A data directory works on ext4 and XFS with either sector size, also after it has been copied."""

import shutil
import subprocess

import pytest

from harness.bulk import read_values, write_values
from harness.file_systems import mount_file_system
from harness.programs import MIB

NODE = 2
FILE_SYSTEM_BYTES = 600 * MIB
FILE_SYSTEMS = {
    "xfs-512": ("mkfs.xfs", 512),
    "xfs-4096": ("mkfs.xfs", 4096),
    # Files with inline data support no direct I/O, and the small files of a directory fit.
    "ext4-512-inline": ("mkfs.ext4 -b4096 -I1024 -O inline_data", 512),
    "ext4-4096": ("mkfs.ext4 -b4096", 4096),
}


def copy_directory(source, destination):
    """On XFS, both copies of each file share their blocks."""
    subprocess.run(["cp", "-aT", "--reflink=auto", source, destination], check=True)


def restart_and_write(cluster, values):
    """Starts NODE, checks that it has kept `values`, adds more, and stops the node."""
    cluster.run_local("start")
    cluster.wait_until_settled()
    log = cluster.get_data_directory(NODE).with_name("log").read_text()
    assert log.rsplit(" recovered ", 1)[1].startswith(f"{len(values)} keys")
    indexes = range(len(values), len(values) + 500)
    new_values = {b"key-%d" % index: b"v" * index for index in indexes}
    write_values(cluster, new_values)
    values.update(new_values)
    assert read_values(cluster) == values
    cluster.run_cli("cluster", "verify")  # It reads each record from the files.
    cluster.run_local("stop-node", "--node", NODE)


@pytest.fixture
def data_directory(cluster):
    """The path of the data directory of NODE, which is stopped."""
    cluster.create(cores=1, disk=128 * MIB)
    cluster.run_local("stop-node", "--node", NODE)
    directory = cluster.get_data_directory(NODE)
    yield directory
    if directory.is_symlink():
        directory.unlink()


@pytest.mark.parametrize("name", FILE_SYSTEMS)
def test_directory_and_its_copy_both_start(cluster, data_directory, tmp_path, name):
    with mount_file_system(tmp_path, tmp_path / "image", FILE_SYSTEM_BYTES, *FILE_SYSTEMS[name]):
        shutil.rmtree(data_directory)
        (tmp_path / "original").mkdir()
        data_directory.symlink_to(tmp_path / "original")
        values = {}
        restart_and_write(cluster, values)
        copy_directory(tmp_path / "original", tmp_path / "backup")
        restart_and_write(cluster, values)

        copy_directory(tmp_path / "original", tmp_path / "copy")
        data_directory.unlink()
        data_directory.symlink_to(tmp_path / "copy")
        restart_and_write(cluster, values)


def test_directory_moves_to_a_device_with_larger_sectors(cluster, data_directory, tmp_path):
    source, target = tmp_path / "source", tmp_path / "target"
    for directory in (source, target):
        directory.mkdir()
    image_path = tmp_path / "image"
    with (mount_file_system(source, image_path, FILE_SYSTEM_BYTES, "mkfs.ext4 -b4096", 512),
          mount_file_system(target, image_path, FILE_SYSTEM_BYTES, "mkfs.ext4 -b4096", 4096)):
        shutil.rmtree(data_directory)
        data_directory.symlink_to(source)
        values = {}
        restart_and_write(cluster, values)
        copy_directory(source, target)
        data_directory.unlink()
        data_directory.symlink_to(target)
        for _ in range(2):
            restart_and_write(cluster, values)
