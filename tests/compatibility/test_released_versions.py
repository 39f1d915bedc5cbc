"""The versions, backups, cursors and unfinished commands of every release can be continued."""

import numpy
import pytest

from harness.bulk import (
    ArrayFiles, connect_native_client, export_table, get_error, import_arrays,
    import_client_package, list_tables, start_cli
)
from harness.programs import finish_process, wait_until
from released_rows import extract_cluster
from released_versions import (
    BASE_DUMP, CHANGED_IDS, CURSOR, DELETED_IDS, IDS, INCREMENT, OVERWRITTEN_IDS, PART_COUNT, ROWS,
    UNFINISHED_DUMP, UNFINISHED_EXPORT, check_changed_tables, get_import_command,
    get_restore_command, list_version_archives
)

pytestmark = [pytest.mark.usefixtures("closed_archive_ports"),
              pytest.mark.parametrize("archive", list_version_archives())]


def start_archived_cluster(cluster, archive):
    extract_cluster(cluster, archive)
    cluster.run_local("start")


def check_restored_tables(cluster, *paths):
    cluster.create()
    cluster.run_cli("restore", *paths)
    with connect_native_client(cluster) as client:
        check_changed_tables(client)


def test_versions_keep_their_states_rows_and_optimizer_state(cluster, archive):
    start_archived_cluster(cluster, archive)
    cluster.run_cli("cluster", "verify")
    with connect_native_client(cluster) as client:
        check_changed_tables(client)


def test_dump_in_parts_and_its_increment_are_restored(cluster, other_cluster, archive):
    extract_cluster(cluster, archive)
    paths = cluster.directory / BASE_DUMP, cluster.directory / INCREMENT
    other_cluster.create()
    for process in [start_cli(other_cluster, "restore", *paths, "--part", f"{index}/{PART_COUNT}")
                    for index in range(PART_COUNT)]:
        finish_process(process)
    with connect_native_client(other_cluster) as client:
        check_changed_tables(client)


def test_new_increment_continues_a_released_one(cluster, other_cluster, tmp_path, archive):
    start_archived_cluster(cluster, archive)
    paths = cluster.directory / BASE_DUMP, cluster.directory / INCREMENT, tmp_path / "new.dump"
    cluster.run_cli("dump", paths[2], "--since", paths[1])
    check_restored_tables(other_cluster, *paths)


def test_cursor_is_decoded(cluster, archive):
    """A node keeps few changes from before its last start, so the cursor may have expired."""
    start_archived_cluster(cluster, archive)
    with connect_native_client(cluster) as client:
        cursor = (cluster.directory / CURSOR).read_bytes()
        try:
            batches = list(client.open_table("model").read_changes(cursor))
        except import_client_package().CursorExpiredError:
            return
    assert sorted(id for batch in batches for id in batch.ids) == CHANGED_IDS.tolist()
    assert sorted(id for batch in batches for id in batch.deleted_ids) == DELETED_IDS.tolist()


def test_unfinished_dump_and_export_are_resumed(cluster, other_cluster, archive):
    start_archived_cluster(cluster, archive)
    path = cluster.directory / UNFINISHED_DUMP
    files = ArrayFiles(path.parent, UNFINISHED_EXPORT)
    cluster.run_cli("export", "--table", "restored", "--resume", *files.flags)
    files.assert_contents(IDS, ROWS)
    cluster.run_cli("dump", path, "--resume")
    check_restored_tables(other_cluster, path)


def test_unfinished_imports_restore_and_drop_are_completed(cluster, tmp_path, archive):
    start_archived_cluster(cluster, archive)
    assert list_tables(cluster)["hidden"]["state"] == "importing"
    # A checkpoint that is older than 24 hours needs --resume.
    for table in "imported", "hidden":
        cluster.run_cli(*get_import_command(tmp_path, table), "--resume")
    cluster.run_cli(*get_restore_command(cluster), "--resume")

    expected_rows = ROWS.copy()
    expected_rows[OVERWRITTEN_IDS] *= -1
    export_table(cluster, tmp_path, "imported").assert_contents(IDS, expected_rows)
    export_table(cluster, tmp_path, "hidden").assert_contents(IDS, ROWS)
    with connect_native_client(cluster) as client:
        assert [state for _, state in client.list_versions("restored")] == ["replaced", "live"]
        numpy.testing.assert_array_equal(client.open_table("restored").get_rows(IDS)[0], ROWS)
    cluster.run_cli("table", "drop", "half_dropped")
    wait_until(lambda: "half_dropped" not in list_tables(cluster))


def test_unfinished_import_reverts_no_successor(cluster, tmp_path, archive):
    start_archived_cluster(cluster, archive)
    import_arrays(cluster, tmp_path, "imported", IDS, ROWS + 1)
    assert "--restart" in get_error(cluster, *get_import_command(tmp_path, "imported"))
    export_table(cluster, tmp_path, "imported").assert_contents(IDS, ROWS + 1)
