"""Archives a cluster and a dump that the programs of --bin-directory wrote, once per release."""

import itertools
import lzma
import tarfile

from harness.bulk import (
    ArrayFiles, import_arrays, kill_process_when, list_tables, read_values, start_cli
)
from harness.ports import BLOCK_SIZE, reserve_port_block
from harness.programs import MIB
from released_rows import (
    ARCHIVE_BASE_PORT, build_rows, check_rows, get_archive_path, get_dump_path, write_rows
)
from released_tables import (
    LONGEST_NAME, build_table_arrays, check_tables, get_table_states, is_row_key
)

NODES = (0, 1, 2)
ETCD = 3


def get_release(cluster):
    return cluster.programs.run_command("slotkv", "--version").stdout.decode().split()[-1]


def write_tables(cluster, directory):
    """Brings each table of released_tables.py into its state."""
    def import_table(name):
        import_arrays(cluster, directory, name, *build_table_arrays(name))

    def count_rows():
        return sum(map(is_row_key, read_values(cluster)))

    def interrupt_command(*command):
        initial_count = count_rows()
        kill_process_when(start_cli(cluster, *command, "--max-rate=20"),
                          lambda: abs(count_rows() - initial_count) >= 50)

    import_table("half_restored")
    cluster.run_cli("dump", directory / "half_restored")
    cluster.run_cli("table", "drop", "half_restored")
    for name in ("dropped", "recreated"):
        import_arrays(cluster, directory, name, *build_table_arrays("dropped"))
        cluster.run_cli("table", "drop", name)
    interrupt_command("restore", "--merge", directory / "half_restored")
    for name in ("items", "users", "recreated", LONGEST_NAME, "marked_as_dropped", "half_dropped"):
        import_table(name)
    kill_process_when(start_cli(cluster, "table", "drop", "marked_as_dropped"),
                      lambda: list_tables(cluster)["marked_as_dropped"]["state"] == "dropping")
    interrupt_command("table", "drop", "half_dropped")
    files = ArrayFiles(directory, "half").save_arrays(*build_table_arrays("half_imported"))
    interrupt_command("import", "--table", "half_imported", *files.flags)


def test_write_fixture(cluster, tmp_path):
    """The archive holds cleaned, sealed and unsealed segments, as a crash leaves them."""
    cluster.base_port = ARCHIVE_BASE_PORT
    cluster.seed = cluster.get_address(0)
    with reserve_port_block(ARCHIVE_BASE_PORT, ARCHIVE_BASE_PORT + BLOCK_SIZE - 1):
        cluster.create(memory=64 * MIB, disk=128 * MIB)
    cluster.wait_until_settled()
    client = cluster.connect_to_cluster()
    release = get_release(cluster)
    write_tables(cluster, tmp_path)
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
    check_tables(cluster, tmp_path, get_table_states(release))
    cluster.run_cli("dump", tmp_path / "dump")
    with lzma.open(get_dump_path(release), "x") as file:
        file.write((tmp_path / "dump").read_bytes())
    cluster.kill_processes(*NODES, ETCD)

    with tarfile.open(get_archive_path(release), "x:xz") as archive:
        for path in [cluster.directory / "cluster.json", *cluster.directory.glob("*/data")]:
            archive.add(path, path.relative_to(cluster.directory))
