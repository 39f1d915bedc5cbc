"""Archives a cluster that the programs of --bin-directory wrote. Run it once per release."""

import itertools
import tarfile

from harness.programs import MIB
from released_rows import FIXTURE_DIRECTORY, build_rows, check_rows, write_rows

NODES = (0, 1, 2)
ETCD = 3


def test_write_fixture(cluster):
    """The archive holds cleaned, sealed and unsealed segments, as a crash leaves them."""
    cluster.create(memory=64 * MIB, disk=128 * MIB)
    cluster.wait_until_settled()
    client = cluster.connect_to_cluster()
    rows = build_rows()
    early_rows = dict(itertools.islice(rows.items(), len(rows) // 2))
    write_rows(client, dict.fromkeys(rows, b"overwritten"))
    write_rows(client, early_rows)
    filler_rows = {f"filler-{index}": bytes(MIB // 8) for index in range(64)}
    while not all(cluster.connect_to_node(node).info()["cleaner_written_bytes"] for node in NODES):
        write_rows(client, filler_rows)
    write_rows(client, dict.fromkeys(filler_rows))
    write_rows(client, {key: value for key, value in rows.items() if key not in early_rows})
    check_rows(client, rows)
    cluster.kill_processes(*NODES, ETCD)

    version = cluster.programs.run_command("slotkv", "--version").stdout.decode().split()[-1]
    with tarfile.open(FIXTURE_DIRECTORY / f"{version}.tar.xz", "x:xz") as archive:
        for path in [cluster.directory / "cluster.json", *cluster.directory.glob("*/data")]:
            archive.add(path, path.relative_to(cluster.directory))
