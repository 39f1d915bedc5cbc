"""An import or restore that was interrupted, paused or superseded reverts no client's write."""

import contextlib
import os
import shutil
import threading

import numpy
import pytest

from harness.batch_proxy import open_batch_proxy
from harness.bulk import (CHECKPOINT_PATTERN, ArrayFiles, connect_native_client, continue_process,
                          get_error, get_write_position, import_arrays, import_client_package,
                          kill_process_when, pause_process_when, pause_with_unwritten_batches,
                          start_cli)
from harness.catalog import READ_CATALOG, read_tables
from harness.programs import KIB, MIB, finish_process, wait_until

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


@pytest.mark.parametrize("file_name", ["ones", "copy"])
def test_resumed_import_writes_each_row_once(cluster, client, tmp_path, file_name):
    table, command = prepare_import(client, tmp_path)
    kill_process_when(*start_slowly(cluster, command))
    expected_rows = change_written_rows(table)
    if file_name == "copy":
        command[3:] = ArrayFiles(tmp_path, "copy").save_arrays(IDS, ONES).flags
    assert "Resuming after" in cluster.run_cli(*command).stderr
    numpy.testing.assert_array_equal(table.get_rows(IDS)[0], expected_rows)


def replace_with_copy(path):
    os.rename(shutil.copy(path, f"{path}.copy"), path)


def advance_checkpoint_age(cluster, hours):
    client = cluster.connect_to_cluster()
    for key in list(client.scan_iter(match=CHECKPOINT_PATTERN, count=1000)):
        if (seconds := client.ttl(key)) > 0:
            client.expire(key, seconds - hours * 3600)


def test_import_resumes_after_changes_of_file_attributes(cluster, client, tmp_path):
    table = client.create_table("items", "int64", 4)
    files = ArrayFiles(tmp_path, "ones").save_arrays(IDS, ONES)
    command = ["import", "--table", "items", *files.flags]
    kill_process_when(*start_slowly(cluster, command))
    files.rows.chmod(0o400)
    os.link(files.ids, tmp_path / "link")
    position = get_write_position(cluster)
    kill_process_when(start_slowly(cluster, command)[0],
                      lambda: get_write_position(cluster) > position + 100)
    expected_rows = change_written_rows(table)
    files.ids.touch()
    replace_with_copy(files.rows)
    cluster.run_cli(*command)
    numpy.testing.assert_array_equal(table.get_rows(IDS)[0], expected_rows)


@pytest.mark.parametrize("cause", ["24 hours", "other files", "other contents"])
def test_import_that_may_be_a_repetition_is_refused(cluster, client, tmp_path, cause):
    table, command = prepare_import(client, tmp_path)
    files = ArrayFiles(tmp_path, "ones")
    kill_process_when(*start_slowly(cluster, command))
    table.delete_rows([0])
    expected_rows = ONES.copy()
    if cause == "24 hours":
        advance_checkpoint_age(cluster, hours=25)
    elif cause == "other files":
        files.save_arrays([-1], ONES[:1])
        assert "remain in the table" in cluster.run_cli(*command).stderr
        files.save_arrays(IDS, ONES)
    else:
        expected_rows[ROW_COUNT // 2:] = 3
        files.save_arrays(IDS, expected_rows)
    expected_rows[0] = 0
    for flags in ([], ["--overwrite"]):
        assert cause in get_error(cluster, *command, *flags)
    cluster.run_cli(*command, "--resume", "--overwrite")
    numpy.testing.assert_array_equal(table.get_rows(IDS)[0], expected_rows)


@pytest.mark.parametrize("are_ids_disjoint", [False, True])
def test_import_resumes_after_another_unless_that_replaced_its_rows(cluster, client, tmp_path,
                                                                    are_ids_disjoint):
    table, command = prepare_import(client, tmp_path)
    kill_process_when(*start_slowly(cluster, command))
    if are_ids_disjoint:
        import_arrays(cluster, tmp_path, "items", [-1], ONES[:1])
        assert "Resuming after" in cluster.run_cli(*command).stderr
    else:
        import_arrays(cluster, tmp_path, "items", IDS[::-1], ONES + 1)
        assert "another import" in get_error(cluster, *command)
        cluster.run_cli(*command, "--restart")
    numpy.testing.assert_array_equal(table.get_rows(IDS)[0], ONES)


def test_import_is_refused_after_another_has_replaced_one_row(cluster, client, tmp_path):
    _, command = prepare_import(client, tmp_path)
    kill_process_when(*start_slowly(cluster, command))
    import_arrays(cluster, tmp_path, "items", IDS[1:2], ONES[:1] + 1)
    assert "another import" in get_error(cluster, *command)


def test_import_of_extended_files_is_refused(cluster, client, tmp_path):
    table, command = prepare_import(client, tmp_path)
    files = ArrayFiles(tmp_path, "ones").save_arrays(IDS[:-1], ONES[:-1])
    kill_process_when(*start_slowly(cluster, command))
    expected_rows = change_written_rows(table)
    files.save_arrays(IDS, ONES)
    assert "other contents" in get_error(cluster, *command)
    cluster.run_cli(*command, "--resume")
    numpy.testing.assert_array_equal(table.get_rows(IDS)[0], expected_rows)


def test_import_of_regenerated_files_is_refused_after_another(cluster, client, tmp_path):
    _, command = prepare_import(client, tmp_path)
    kill_process_when(*start_slowly(cluster, command))
    import_arrays(cluster, tmp_path, "items", [0], ONES[:1] + 1)
    ArrayFiles(tmp_path, "ones").save_arrays(IDS, ONES)
    assert "another import" in get_error(cluster, *command)


def test_import_of_changed_files_does_not_take_the_checkpoint(cluster, client, tmp_path):
    _, command = prepare_import(client, tmp_path)

    def change_files(body):
        ArrayFiles(tmp_path, "ones").save_arrays(IDS[1:], ONES[1:])
        return True

    with open_batch_proxy(cluster) as proxy:
        proxy.filtered_types.add(READ_CATALOG)
        proxy.filter_write = change_files
        error = cluster.programs.get_error("slotkv", *command, "--seed", proxy.seed)
    assert "changed during the import" in error
    assert list(client.scan_keys(b"slotkv:checkpoint:")) == []


def test_import_notices_a_change_of_one_written_row(cluster, client, tmp_path):
    table, command = prepare_import(client, tmp_path)
    changed_row = 200
    kill_process_when(start_slowly(cluster, command)[0],
                      lambda: get_write_position(cluster) > changed_row)
    rows = ONES.copy()
    rows[changed_row, -1] = 2
    ArrayFiles(tmp_path, "ones").save_arrays(IDS, rows)
    assert "files have changed" in cluster.run_cli(*command, "--resume").stderr
    numpy.testing.assert_array_equal(table.get_rows(IDS)[0], rows)


@pytest.mark.parametrize("cause", ["24 hours", "another dump"])
def test_merge_that_may_be_a_repetition_is_refused(cluster, client, tmp_path, cause):
    cluster.run_cli("dump", tmp_path / "other.dump")
    command = [*prepare_restore(cluster, client, tmp_path / "all.dump"), "--merge"]
    kill_process_when(*start_slowly(cluster, command))
    expected_values = change_written_keys(client)
    if cause == "24 hours":
        advance_checkpoint_age(cluster, hours=25)
    else:
        cluster.run_cli("restore", "--merge", tmp_path / "other.dump")
        expected_values = [b"old"] * len(KEYS)
    assert cause in get_error(cluster, *command)
    cluster.run_cli(*command, "--resume" if cause == "24 hours" else "--restart")
    assert client.get_many(KEYS) == expected_values
    assert list(client.scan_keys(b"slotkv:checkpoint:")) == []


@pytest.mark.parametrize("name", ["import", "restore"])
def test_interrupted_run_of_an_earlier_release_needs_restart(cluster, client, tmp_path, name):
    if name == "import":
        _, command = prepare_import(client, tmp_path)
        client.put(f"slotkv:checkpoint:latest:{read_tables(cluster)[0].id}", "import:1:0")
    else:
        command = prepare_restore(cluster, client, tmp_path / "all.dump")
        client.put("slotkv:checkpoint:restore", "4 1 1 1 0 0  0 0 0")
    assert "another release" in get_error(cluster, *command)
    cluster.run_cli(*command, "--restart")
    assert list(client.scan_keys(b"slotkv:checkpoint:")) == []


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


@pytest.fixture(params=[b"", b"slotkv:checkpoint:"], ids=["before its token", "before its save"])
def delayed_bytes(request):
    return request.param


@contextlib.contextmanager
def delay_first_save(cluster, command, delayed_bytes):
    """Yields the process of `command`, and a function that releases its delayed frames.

    Those are its catalog commands and writes that contain `delayed_bytes`.
    """
    is_save_delayed, is_released = threading.Event(), threading.Event()

    def delay_save(body):
        if delayed_bytes in body:
            is_save_delayed.set()
            wait_until(is_released.is_set)
        return True

    with open_batch_proxy(cluster) as proxy:
        proxy.filter_write = delay_save
        process = cluster.programs.start_process(
            "slotkv", *command, "--timeout=3600", "--seed", proxy.seed)
        wait_until(is_save_delayed.is_set)
        yield process, is_released.set


@pytest.mark.parametrize("name", ["import", "restore"])
def test_run_that_is_superseded_before_its_first_save_stops(cluster, client, tmp_path, name,
                                                            delayed_bytes):
    if name == "import":
        table, command = prepare_import(client, tmp_path)
    else:
        command = [*prepare_restore(cluster, client, tmp_path / "all.dump"), "--merge"]
    with delay_first_save(cluster, command, delayed_bytes) as (process, release_save):
        cluster.run_cli(*command)
        if name == "import":
            table.delete_rows([0])
        client.delete(KEYS[0])
        release_save()
        assert "another run has taken over" in finish_process(process, expected_status=1).stderr
    assert not (table.get_rows([0])[1][0] if name == "import" else client.get(KEYS[0]))


@pytest.mark.parametrize("other_rows", [ONES, ONES + 1], ids=["equal rows", "other rows"])
def test_import_of_a_copy_stops_one_that_has_not_saved(cluster, client, tmp_path, delayed_bytes,
                                                       other_rows):
    table, command = prepare_import(client, tmp_path)
    with delay_first_save(cluster, command, delayed_bytes) as (process, release_save):
        import_arrays(cluster, tmp_path, "items", IDS, other_rows)
        expected_rows = change_written_rows(table)
        release_save()
        assert "another run has taken over" in finish_process(process, expected_status=1).stderr
    numpy.testing.assert_array_equal(table.get_rows(IDS)[0], expected_rows)
    assert list(client.scan_keys(b"slotkv:checkpoint:")) == []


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


def test_run_that_was_refused_for_space_repeatedly_resumes(cluster, other_cluster, tmp_path):
    other_cluster.create()
    cluster.create(cores=2, disk=256 * MIB)
    cluster.wait_until_settled()
    # The checkpoint is in the other partition, which does not fill.
    keys = [b"{a}%d" % index for index in range(500)]
    value = bytes(32 * KIB)
    command = ["restore", "--merge", tmp_path / "all.dump"]
    with connect_native_client(other_cluster) as client:
        client.put_many(dict.fromkeys(keys, value))
    other_cluster.run_cli("dump", tmp_path / "all.dump")
    with connect_native_client(cluster) as client:
        client.put_many(dict.fromkeys(keys, b"other"))
        filler_keys = [b"{a}filler%d" % index for index in range(4096)]
        with pytest.raises(import_client_package().Error, match="disk limit"):
            client.put_many(dict.fromkeys(filler_keys, value))
        for _ in range(3):
            assert "disk limit" in get_error(cluster, *command)
        cluster.kill_processes(0, 1, 2)
        cluster.run_local("start", "--disk", 512 * MIB)
        cluster.wait_until_settled()
        cluster.run_cli(*command)
        assert set(client.get_many(keys)) == {value}
