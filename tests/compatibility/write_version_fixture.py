"""Archives a cluster with versions, backups and unfinished commands, from --bin-directory."""

import tarfile

from harness.bulk import (
    ArrayFiles, connect_native_client, kill_process_when, read_values, start_cli
)
from harness.ports import BLOCK_SIZE, reserve_port_block
from harness.programs import MIB, finish_process
from released_rows import ARCHIVE_BASE_PORT, get_archive_path
from released_tables import is_row_key
from released_versions import (
    BASE_DUMP, CURSOR, IDS, INCREMENT, OVERWRITTEN_IDS, PART_COUNT, ROWS, UNFINISHED_DUMP,
    UNFINISHED_EXPORT, get_import_command, get_restore_command, write_base_tables, write_changes
)
from write_fixture import ETCD, NODES, get_release


def test_write_fixture(cluster, tmp_path):
    def count_rows():
        return sum(map(is_row_key, read_values(cluster)))

    def interrupt_write(*command):
        initial_count = count_rows()
        kill_process_when(start_cli(cluster, *command, "--max-rate=20"),
                          lambda: abs(count_rows() - initial_count) >= 100)

    def interrupt_scan(*command):
        pattern = f"{UNFINISHED_EXPORT}*checkpoint"
        initial_paths = set(backup_directory.glob(pattern))
        kill_process_when(start_cli(cluster, *command, "--max-rate=20"),
                          lambda: set(backup_directory.glob(pattern)) > initial_paths)

    cluster.base_port = ARCHIVE_BASE_PORT
    cluster.seed = cluster.get_address(0)
    with reserve_port_block(ARCHIVE_BASE_PORT, ARCHIVE_BASE_PORT + BLOCK_SIZE - 1):
        cluster.create(cores=1, memory=64 * MIB, disk=128 * MIB)
    cluster.wait_until_settled()
    base_path = cluster.directory / BASE_DUMP
    backup_directory = base_path.parent
    backup_directory.mkdir()

    with connect_native_client(cluster) as client:
        write_base_tables(client)
        for process in [start_cli(cluster, "dump", base_path, "--part", f"{index}/{PART_COUNT}")
                        for index in range(PART_COUNT)]:
            finish_process(process)
        (cluster.directory / CURSOR).write_bytes(client.take_cut())
        write_changes(client)
        cluster.run_cli("dump", cluster.directory / INCREMENT, "--since", base_path)
        interrupt_scan("dump", cluster.directory / UNFINISHED_DUMP)
        interrupt_scan("export", "--table", "restored",
                       *ArrayFiles(backup_directory, UNFINISHED_EXPORT).flags)

        imported = client.create_table("imported", "float32", 4)
        interrupt_write(*get_import_command(tmp_path, "imported"))
        assert imported.get_rows(OVERWRITTEN_IDS)[1].all()
        imported.put_rows(OVERWRITTEN_IDS, -ROWS[OVERWRITTEN_IDS])
        interrupt_write(*get_import_command(tmp_path, "hidden"))
        interrupt_write(*get_restore_command(cluster))
        client.create_table("half_dropped", "float32", 4).put_rows(IDS, ROWS)
        interrupt_write("table", "drop", "half_dropped")
    cluster.kill_processes(*NODES, ETCD)

    with tarfile.open(get_archive_path(f"versions/{get_release(cluster)}"), "x:xz") as archive:
        for path in [cluster.directory / "cluster.json", backup_directory,
                     *cluster.directory.glob("*/data")]:
            archive.add(path, path.relative_to(cluster.directory))
