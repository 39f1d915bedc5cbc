"""Archives a cluster of release 0.3.0, from --bin-directory, with tables in every state."""

import tarfile

from harness.bulk import (
    ArrayFiles, connect_native_client, kill_process_when, list_tables, start_cli
)
from harness.programs import MIB
from released_rows import ARCHIVE_BASE_PORT, get_archive_path
from large_catalog import (
    ARCHIVE_NAME, DROPPING_NAMES, EMPTY_NAMES, IDS, IMPORTING_NAMES, LIVE_NAMES, RESTORING_NAME,
    ROWS
)


def test_write_fixture(cluster, other_cluster, tmp_path):
    files = ArrayFiles(tmp_path, "input").save_arrays(IDS, ROWS)
    other_cluster.create()
    other_cluster.run_cli("import", "--table", RESTORING_NAME, *files.flags)
    other_cluster.run_cli("dump", tmp_path / "dump")
    cluster.base_port = ARCHIVE_BASE_PORT
    cluster.seed = cluster.get_address(0)
    cluster.create(cores=1, memory=64 * MIB, disk=128 * MIB)
    cluster.wait_until_settled()

    with connect_native_client(cluster) as client:
        def count_rows():
            return sum(key[0] >= 0x80 for key in client.scan_keys())

        def interrupt_command(*arguments):
            row_count = count_rows()
            kill_process_when(start_cli(cluster, *arguments, "--max-rate=40"),
                              lambda: abs(count_rows() - row_count) > 50)

        interrupt_command("restore", tmp_path / "dump")
        for name in IMPORTING_NAMES:
            interrupt_command("import", "--table", name, *files.flags)
        for name in DROPPING_NAMES:
            cluster.run_cli("import", "--table", name, *files.flags)
        kill_process_when(start_cli(cluster, "table", "drop", "marked"),
                          lambda: list_tables(cluster)["marked"]["state"] == "dropping")
        interrupt_command("table", "drop", "recreated")
        for name in LIVE_NAMES:
            client.create_table(name, "int16", 2).put_rows(IDS, ROWS)
        for name in EMPTY_NAMES:
            client.create_table(name, "float32", 1)
    cluster.kill_processes(0, 1, 2, 3)

    with tarfile.open(get_archive_path(ARCHIVE_NAME), "x:xz") as archive:
        archive.add(tmp_path / "dump", "dump")
        for path in [cluster.directory / "cluster.json", *cluster.directory.glob("*/data")]:
            archive.add(path, path.relative_to(cluster.directory))
