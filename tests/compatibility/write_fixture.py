"""Archives a cluster and a dump that the programs of --bin-directory wrote, once per release."""

import itertools
import lzma
import tarfile

from harness.bulk import import_arrays
from harness.ports import BLOCK_SIZE, reserve_port_block
from harness.programs import MIB
from released_rows import (
    ARCHIVE_BASE_PORT, TABLE_IDS, TABLE_NAME, TABLE_ROWS, build_rows, check_rows, get_archive_path,
    get_dump_path, write_rows
)

NODES = (0, 1, 2)
ETCD = 3


def get_release(cluster):
    return cluster.programs.run_command("slotkv", "--version").stdout.decode().split()[-1]


def test_write_dump(cluster, tmp_path):
    cluster.create()
    release = get_release(cluster)
    write_rows(cluster.connect_to_cluster(), build_rows(release))
    import_arrays(cluster, tmp_path, TABLE_NAME, TABLE_IDS, TABLE_ROWS)
    cluster.run_cli("dump", tmp_path / "dump")
    with lzma.open(get_dump_path(release), "x") as file:
        file.write((tmp_path / "dump").read_bytes())


def test_write_fixture(cluster):
    """The archive holds cleaned, sealed and unsealed segments, as a crash leaves them."""
    cluster.base_port = ARCHIVE_BASE_PORT
    cluster.seed = cluster.get_address(0)
    with reserve_port_block(ARCHIVE_BASE_PORT, ARCHIVE_BASE_PORT + BLOCK_SIZE - 1):
        cluster.create(memory=64 * MIB, disk=128 * MIB)
    cluster.wait_until_settled()
    client = cluster.connect_to_cluster()
    release = get_release(cluster)
    rows = build_rows(release)
    early_rows = dict(itertools.islice(rows.items(), len(rows) // 2))
    write_rows(client, dict.fromkeys(rows, b"overwritten"))
    write_rows(client, early_rows)
    filler_rows = {b"filler-%d" % index: bytes(MIB // 8) for index in range(64)}
    while not all(cluster.connect_to_node(node).info()["cleaner_written_bytes"] for node in NODES):
        write_rows(client, filler_rows)
    write_rows(client, dict.fromkeys(filler_rows))
    write_rows(client, {key: value for key, value in rows.items() if key not in early_rows})
    check_rows(client, rows)
    cluster.kill_processes(*NODES, ETCD)

    with tarfile.open(get_archive_path(release), "x:xz") as archive:
        for path in [cluster.directory / "cluster.json", *cluster.directory.glob("*/data")]:
            archive.add(path, path.relative_to(cluster.directory))
