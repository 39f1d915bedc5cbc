"""Archives a cluster that the programs of --bin-directory wrote. Run it once per release."""

import itertools
import tarfile

from harness.ports import BLOCK_SIZE, reserve_port_block
from harness.programs import MIB
from released_rows import ARCHIVE_BASE_PORT, build_rows, check_rows, get_archive_path, write_rows

NODES = (0, 1, 2)
ETCD = 3


def test_write_fixture(cluster):
    """The archive holds cleaned, sealed and unsealed segments, as a crash leaves them."""
    cluster.base_port = ARCHIVE_BASE_PORT
    cluster.seed = cluster.get_address(0)
    with reserve_port_block(ARCHIVE_BASE_PORT, ARCHIVE_BASE_PORT + BLOCK_SIZE - 1):
        cluster.create(memory=64 * MIB, disk=128 * MIB)
    cluster.wait_until_settled()
    client = cluster.connect_to_cluster()
    release = cluster.programs.run_command("slotkv", "--version").stdout.decode().split()[-1]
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
