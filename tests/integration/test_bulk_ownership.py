"""An import or restore that was interrupted, paused or superseded reverts no client's write."""

import numpy
import pytest

from harness.bulk import (ArrayFiles, connect_native_client, continue_process, get_error,
                          get_write_position, import_arrays, kill_process_when, pause_process_when,
                          pause_with_unwritten_batches, start_cli)

ROW_COUNT = 20_000
IDS = numpy.arange(ROW_COUNT)
ONES = numpy.ones((ROW_COUNT, 4), "int64")
KEYS = [b"key:%d" % index for index in range(ROW_COUNT)]


@pytest.fixture
def client(cluster):
    cluster.create()
    cluster.wait_until_settled()
    with connect_native_client(cluster) as client:
        yield client


def prepare_import(client, directory):
    """Returns a live table, and a command that imports ONES into it."""
    files = ArrayFiles(directory, "ones").save_arrays(IDS, ONES)
    return client.create_table("items", "int64", 4), ["import", "--table", "items", *files.flags]


def prepare_restore(cluster, client, path, value=b"old"):
    """Returns a command that restores `value` for each of KEYS."""
    client.put_many(dict.fromkeys(KEYS, value))
    cluster.run_cli("dump", path)
    client.delete_many(KEYS)
    return ["restore", path]


def start_slowly(cluster, command):
    """Returns the process, and a condition that holds once it has written something."""
    return start_cli(cluster, *command, "--max-rate=400"), lambda: get_write_position(cluster) > 0


def change_written_rows(table):
    """Updates half of the rows that exist, and deletes the others. Returns the expected rows."""
    written_ids = IDS[table.get_rows(IDS)[1]]
    expected_rows = ONES.copy()
    expected_rows[written_ids[::2]] = 2
    expected_rows[written_ids[1::2]] = 0
    table.put_rows(written_ids[::2], expected_rows[written_ids[::2]])
    table.delete_rows(written_ids[1::2])
    return expected_rows


def change_written_keys(client):
    """The same for KEYS."""
    expected_values = dict.fromkeys(KEYS, b"old")
    written_keys = [key for key, value in zip(KEYS, client.get_many(KEYS)) if value]
    expected_values |= dict.fromkeys(written_keys[::2], b"new") | dict.fromkeys(written_keys[1::2])
    client.put_many(dict.fromkeys(written_keys[::2], b"new"))
    client.delete_many(written_keys[1::2])
    return list(expected_values.values())


def test_resumed_import_writes_each_row_once(cluster, client, tmp_path):
    table, command = prepare_import(client, tmp_path)
    kill_process_when(*start_slowly(cluster, command))
    expected_rows = change_written_rows(table)
    assert "Resuming after" in cluster.run_cli(*command).stderr
    numpy.testing.assert_array_equal(table.get_rows(IDS)[0], expected_rows)


def test_resumed_import_keeps_the_last_row_of_a_repeated_id(cluster, client, tmp_path):
    # Each batch repeats its IDs, so the client has sent only some of the interrupted run's rows.
    ids = IDS // 4
    files = ArrayFiles(tmp_path, "repeated").save_arrays(ids, IDS)
    command = ["import", "--table", "items", *files.flags]
    kill_process_when(*start_slowly(cluster, command))
    cluster.run_cli(*command)
    rows, _ = client.open_table("items").get_rows(ids[::4])
    numpy.testing.assert_array_equal(rows[:, 0], IDS[3::4])


@pytest.mark.parametrize("changes_only_expiry", [False, True])
def test_resumed_import_is_refused_once_the_nodes_have_forgotten_its_writes(
        cluster, client, tmp_path, changes_only_expiry):
    table, command = prepare_import(client, tmp_path)
    kill_process_when(*start_slowly(cluster, command))
    expected_rows = change_written_rows(table)
    changed_ids = IDS[expected_rows[:, 0] != 1]
    if changes_only_expiry:
        expected_rows = ONES
        table.put_rows(IDS, ONES, ttl=3600)
    filler_ids = numpy.arange(400_000)
    import_arrays(cluster, tmp_path, "filler", filler_ids, filler_ids.astype("int8"))
    assert "cannot tell whether" in get_error(cluster, *command)
    numpy.testing.assert_array_equal(table.get_rows(changed_ids)[0], expected_rows[changed_ids])
    cluster.run_cli(*command, "--overwrite")
    rows, _ = table.get_rows(IDS)
    assert rows[0, 0] == expected_rows[0, 0] and (rows[changed_ids[-1]:] == 1).all()


def test_resumed_restore_writes_each_key_once(cluster, client, tmp_path):
    command = prepare_restore(cluster, client, tmp_path / "all.dump")
    kill_process_when(*start_slowly(cluster, command))
    expected_values = change_written_keys(client)
    assert "Resuming after" in cluster.run_cli(*command).stderr
    assert client.get_many(KEYS) == expected_values


@pytest.mark.parametrize("flags", [[], ["--restart"]], ids=["resumed", "restarted"])
def test_superseded_runs_stop(cluster, client, tmp_path, flags):
    command = prepare_restore(cluster, client, tmp_path / "all.dump")
    process = pause_process_when(*start_slowly(cluster, command))
    cluster.run_cli(*command, *flags)
    expected_values = change_written_keys(client)
    assert "another run has taken over" in continue_process(process, expected_status=1).stderr
    assert client.get_many(KEYS) == expected_values

    table, command = prepare_import(client, tmp_path)
    process = pause_process_when(*start_slowly(cluster, command))
    cluster.run_cli(*command, *flags)
    expected_rows = change_written_rows(table)
    assert "another run has taken over" in continue_process(process, expected_status=1).stderr
    numpy.testing.assert_array_equal(table.get_rows(IDS)[0], expected_rows)


@pytest.mark.parametrize("case", ["same input", "changed input", "repeated IDs"])
def test_submitted_batches_of_a_superseded_import_have_no_effect(cluster, client, tmp_path, case):
    table, command = prepare_import(client, tmp_path)
    if case == "repeated IDs":
        # A batch has two rows, and the next batch has their IDs again.
        ArrayFiles(tmp_path, "ones").save_arrays(IDS // 4 * 2 + IDS % 2, ONES)
    process = pause_with_unwritten_batches(cluster, *command)
    if case == "changed input":
        ArrayFiles(tmp_path, "ones").save_arrays(IDS, ONES + 5)
    cluster.run_cli(*command, "--overwrite")
    table.put_rows(IDS, ONES + 1)
    continue_process(process, expected_status=1)
    numpy.testing.assert_array_equal(table.get_rows(IDS)[0], ONES + 1)


def test_concurrent_restores_of_different_dumps_do_not_mix(cluster, client, tmp_path):
    values = [b"first", b"second"]
    commands = [prepare_restore(cluster, client, tmp_path / value.decode(), value)
                for value in values]
    for _ in range(3):
        processes = [start_cli(cluster, *command) for command in commands]
        errors = [process.communicate()[1] for process in processes]
        restored_values = {value for value, process in zip(values, processes)
                           if process.returncode == 0}
        assert len(restored_values) == 1, errors
        assert set(client.get_many(KEYS)) == restored_values
        client.delete_many(KEYS)
