"""A table catalog that is stored in keys moves to the nodes, whole and exactly once."""

import collections
import fcntl
import os

import numpy
import pytest

from harness.bulk import ArrayFiles, export_table, list_tables, read_values
from harness.catalog import (
    DROP_TABLE, FORGET_TABLE, State, create_table, encode_row_key, execute_command, query_catalog,
    read_tables
)
from harness.programs import wait_until
from released_rows import extract_cluster
from large_catalog import (
    ARCHIVE_NAME, DROPPING_NAMES, EMPTY_NAMES, IDS, IMPORTING_NAMES, INPUT_DIRECTORY, LIVE_NAMES,
    RESTORING_NAME, ROWS
)

pytestmark = pytest.mark.usefixtures("closed_archive_ports")


def wait_for_drops(cluster):
    wait_until(lambda: all(table.state != State.DROPPING for table in read_tables(cluster)))


def interrupt_migration(cluster):
    """Kills all nodes once they have stored the first migrated tables."""
    path = cluster.get_data_directory(0) / "table_catalog"
    start = cluster.programs.start_process(
        "slotkv", "local", "start", "--directory", cluster.directory)
    wait_until(lambda: path.exists() and path.stat().st_blocks > 0)
    cluster.kill_processes(0, 1, 2)
    start.kill()
    start.communicate()


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_tables_in_every_state_are_migrated(cluster, tmp_path, is_interrupted):
    extract_cluster(cluster, ARCHIVE_NAME)
    if is_interrupted:
        interrupt_migration(cluster)
    cluster.run_local("start")
    wait_for_drops(cluster)
    cluster.wait_until_settled()

    tables = read_tables(cluster)
    assert sorted((table.name, table.state) for table in tables) == sorted(
        [(name, State.LIVE) for name in LIVE_NAMES + EMPTY_NAMES]
        + [(name, State.DROPPED) for name in DROPPING_NAMES]
        + [(name, State.IMPORTING) for name in IMPORTING_NAMES + [RESTORING_NAME]])
    assert [table.name for table in tables if table.restore_id] == [RESTORING_NAME]
    assert query_catalog(cluster).job_count == len(IMPORTING_NAMES) + 1
    for name in LIVE_NAMES:
        export_table(cluster, tmp_path, name).assert_contents(IDS, ROWS)

    keys = read_values(cluster)
    assert [key for key in keys if key.startswith(b"slotkv:tables:")] == []
    row_counts = collections.Counter(key[:6] for key in keys)
    for table in tables:
        has_rows = table.state != State.DROPPED and table.name not in EMPTY_NAMES
        assert (row_counts[encode_row_key(table.id, 0)[:6]] > 0) == has_rows, table
    assert create_table(cluster, "new") > tables[-1].id


def test_tables_are_migrated_only_once(cluster):
    extract_cluster(cluster, ARCHIVE_NAME)
    cluster.run_local("start")
    [table] = read_tables(cluster, "live")
    execute_command(cluster, DROP_TABLE, table.id, 0)
    wait_for_drops(cluster)
    execute_command(cluster, FORGET_TABLE, table.id)
    shard = b"slotkv-tables 1 1\nlive int16 2 %d live" % table.id
    cluster.connect_to_cluster().set("slotkv:tables:0", shard)
    expected_tables = read_tables(cluster)

    cluster.kill_processes(0, 1, 2, 3)
    cluster.run_local("start")
    assert read_tables(cluster) == expected_tables
    assert cluster.connect_to_cluster().get("slotkv:tables:0") == shard


@pytest.fixture
def archived_input():
    """The paths that the archive's interrupted imports read, locked against other test runs."""
    INPUT_DIRECTORY.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(INPUT_DIRECTORY, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    files = ArrayFiles(INPUT_DIRECTORY, "input")
    yield files
    files.ids.unlink(missing_ok=True)
    files.rows.unlink(missing_ok=True)
    os.close(descriptor)


def test_only_its_own_ids_replace_a_migrated_import(cluster, tmp_path, archived_input):
    def import_part(ids):
        flags = archived_input.save_arrays(ids, ROWS).flags
        cluster.run_cli("import", "--table", "importing", "--restart", *flags)

    extract_cluster(cluster, ARCHIVE_NAME)
    cluster.run_local("start")
    import_part(IDS + len(IDS))
    assert list_tables(cluster)["importing"]["state"] == "importing"

    import_part(IDS)
    export_table(cluster, tmp_path, "importing").assert_contents(
        numpy.arange(2 * len(IDS)), numpy.concatenate([ROWS, ROWS]))
