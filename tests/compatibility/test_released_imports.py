"""An import that has finished under 0.4.0 has left no record of its contents."""

import pytest

from harness.bulk import (ArrayFiles, connect_native_client, export_table, get_error, import_arrays,
                          start_cli)
from harness.known_bugs import expect_known_bug, mark_known_bug
from released_rows import extract_cluster
from released_tables import build_table_arrays

pytestmark = pytest.mark.usefixtures("closed_archive_ports")


@pytest.mark.parametrize("is_published", [False, True])
def test_finished_import_reverts_no_later_write(cluster, tmp_path, is_published):
    extract_cluster(cluster, "0.4.0")
    cluster.run_local("start")
    ids, rows = build_table_arrays("items")
    with connect_native_client(cluster) as client:
        table = (client.create_version if is_published else client.create_table)(
            "items", "float32", 4)
        table.put_rows(ids, rows + 1)
        if is_published:
            client.publish([table])
    command = ["import", "--table", "items",
               *ArrayFiles(tmp_path, "repeated").save_arrays(ids, rows).flags]
    for flags in [], ["--resume"]:
        assert "under an earlier release" in get_error(cluster, *command, *flags)
    export_table(cluster, tmp_path, "items").assert_contents(ids, rows + 1)
    cluster.run_cli(*command, "--restart")
    import_arrays(cluster, tmp_path, "items", ids, rows + 2)
    export_table(cluster, tmp_path, "items").assert_contents(ids, rows + 2)


def test_unchanged_rows_other_ids_and_new_versions_need_no_flag(cluster, tmp_path):
    extract_cluster(cluster, "0.4.0")
    cluster.run_local("start")
    import_arrays(cluster, tmp_path, "users", *build_table_arrays("users"))
    ids, rows = build_table_arrays("items")
    import_arrays(cluster, tmp_path, "items", ids[1:], rows[1:] + 1)
    files = ArrayFiles(tmp_path, "version").save_arrays(ids, rows + 2)
    cluster.run_cli("import", "--table", "items", "--new-version", *files.flags)
    rows[1:] += 1
    export_table(cluster, tmp_path, "items").assert_contents(ids, rows)


@mark_known_bug("0.4.0 has stored no contents, so only refusing every later import would be safe")
def test_finished_import_is_recognized_after_a_later_one(cluster, tmp_path):
    extract_cluster(cluster, "0.4.0")
    cluster.run_local("start")
    ids, rows = build_table_arrays("items")
    command = ["import", "--table", "items"]
    cluster.run_cli(*command, *ArrayFiles(tmp_path, "new").save_arrays(ids, rows + 1).flags,
                    "--restart")
    files = ArrayFiles(tmp_path, "repeated").save_arrays(ids, rows)
    start_cli(cluster, *command, *files.flags).communicate()
    exported_files = export_table(cluster, tmp_path, "items")
    with expect_known_bug():
        exported_files.assert_contents(ids, rows + 1)
