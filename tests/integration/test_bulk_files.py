"""The commands report success only if their output or the cluster has all of their input."""

import contextlib
import os
import pathlib
import socket
import struct
import subprocess
import tempfile

import numpy
import psutil
import pytest

from harness.bulk import (CHECKPOINT_PATTERN, ArrayFiles, continue_process, export_table,
                          get_error, get_write_position, import_arrays, kill_process_when,
                          list_tables, make_rows, pause_process_when, start_cli, write_values)
from harness.dump import read_dump
from harness.programs import TIMEOUT_SECONDS, finish_process, wait_until

IDS = numpy.arange(1000)
ROWS = make_rows(len(IDS), 4)


@pytest.fixture
def table(tmp_path):
    return tmp_path.name


@contextlib.contextmanager
def open_cli(cluster, *arguments, **options):
    """Yields a process that has the standard streams of `options`."""
    command = ["slotkv", *map(str, arguments), "--seed", cluster.seed]
    with subprocess.Popen(command, env=cluster.programs.environment, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def test_repeated_dump_and_export_have_the_writes_since_the_interrupted_run(
        shared_cluster, tmp_path, table):
    keys = [b"%s:%d" % (table.encode(), index) for index in range(1000)]
    write_values(shared_cluster, dict.fromkeys(keys, b"old"))
    import_arrays(shared_cluster, tmp_path, table, IDS, ROWS)
    path, files = tmp_path / "all.dump", ArrayFiles(tmp_path, "output")
    commands = {tmp_path / "all.dump.checkpoint": ["dump", path],
                files.checkpoint: ["export", "--table", table, *files.flags]}
    for checkpoint_path, command in commands.items():
        kill_process_when(start_cli(shared_cluster, *command, "--max-rate=20"),
                          checkpoint_path.exists)
    write_values(shared_cluster, dict.fromkeys(keys, b"new"))
    import_arrays(shared_cluster, tmp_path, table, IDS, ROWS + 1)
    for command in commands.values():
        assert "--resume was not passed" in shared_cluster.run_cli(*command).stderr
    assert set(map(read_dump(path).get, keys)) == {b"new"}
    files.assert_contents(IDS, ROWS + 1)


@pytest.mark.parametrize("case", ["repeated", "resumed", "resumed too late"])
def test_export_completes_after_a_failure_between_its_renames(shared_cluster, tmp_path, table,
                                                              case):
    import_arrays(shared_cluster, tmp_path, table, IDS, ROWS)
    files = ArrayFiles(tmp_path, "output")
    command = ["export", "--table", table, *files.flags]
    # The export blocks at its first checkpoint until this pipe is read.
    pipe_path = pathlib.Path(f"{files.checkpoint}.tmp")
    os.mkfifo(pipe_path)
    process = start_cli(shared_cluster, *command)
    partial_path = pathlib.Path(f"{files.ids}.partial")
    wait_until(lambda: partial_path.exists() and partial_path.stat().st_size > 0)
    partial_path.rename(tmp_path / "moved")
    shared_cluster.programs.run_command("cat", pipe_path)
    finish_process(process, expected_status=1)
    os.rename(tmp_path / "moved", partial_path)
    assert files.rows.exists() and not files.ids.exists()
    import_arrays(shared_cluster, tmp_path, table, IDS, ROWS + 1)
    if case == "resumed too late":
        os.utime(files.checkpoint, (0, 0))
    shared_cluster.run_cli(*command, *([] if case == "repeated" else ["--resume"]))
    files.assert_contents(IDS, ROWS if case == "resumed" else ROWS + 1)
    assert sorted(tmp_path.glob("output*")) == [files.ids, files.rows]


def test_closed_standard_descriptors_are_not_reused(shared_cluster, tmp_path, table):
    import_arrays(shared_cluster, tmp_path, table, IDS, ROWS)
    with open_cli(shared_cluster, "dump", tmp_path / "all.dump", "--max-rate=1",
                  preexec_fn=lambda: os.closerange(0, 3)) as process:
        wait_until((tmp_path / "all.dump.partial").exists)
        targets = [os.readlink(f"/proc/{process.pid}/fd/{descriptor}") for descriptor in range(3)]
    assert targets == ["/dev/null"] * 3


def test_full_standard_output_is_an_error(shared_cluster):
    with open("/dev/full", "wb") as device, \
            open_cli(shared_cluster, "table", "list", stdout=device, stderr=device) as process:
        assert process.wait(TIMEOUT_SECONDS) == 1


def test_put_stores_nothing_after_a_read_error(shared_cluster):
    shared_cluster.run_cli("put", "unread", "old")
    with socket.create_server(("127.0.0.1", 0)) as listener, \
            socket.create_connection(listener.getsockname()) as reset_socket:
        with listener.accept()[0] as sender:
            sender.sendall(b"prefix")
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        for options in ({"stdin": reset_socket}, {"preexec_fn": lambda: os.close(0)}):
            with open_cli(shared_cluster, "put", "unread", **options) as process:
                assert process.wait(TIMEOUT_SECONDS) == 1
    assert "must follow --" in get_error(shared_cluster, "put", "unread", "++")
    assert shared_cluster.run_cli("get", "unread").stdout == b"old"
    shared_cluster.programs.run_command(
        "slotkv", "put", "--seed", shared_cluster.seed, "--", "unread", "++")
    assert shared_cluster.run_cli("get", "unread").stdout == b"++"


def test_put_waits_for_a_non_blocking_pipe(shared_cluster):
    read_end, write_end = os.pipe()
    os.set_blocking(read_end, False)
    with open_cli(shared_cluster, "put", "piped", stdin=read_end) as process:
        wait_until(lambda: process.poll() is not None
                   or psutil.Process(process.pid).status() == psutil.STATUS_SLEEPING)
        os.write(write_end, b"value")
        os.close(write_end)
        assert process.wait(TIMEOUT_SECONDS) == 0
    os.close(read_end)
    assert shared_cluster.run_cli("get", "piped").stdout == b"value"


@pytest.mark.parametrize("is_resumed", [False, True], ids=["running", "resumed"])
@pytest.mark.parametrize("parent", [None, "/dev/shm"], ids=["disk", "tmpfs"])
def test_import_notices_stores_through_a_mapping(shared_cluster, tmp_path, table, parent,
                                                 is_resumed):
    with tempfile.TemporaryDirectory(dir=parent or tmp_path) as directory:
        files = ArrayFiles(pathlib.Path(directory), "mapped").save_arrays(IDS, ROWS)
        mapped_rows = numpy.load(files.rows, mmap_mode="r+")
        mapped_rows[:] = ROWS
        command = ["import", "--table", table, *files.flags]
        # In tmpfs, a running import notices the change only at its end.
        max_rate = 40 if parent and not is_resumed else 5
        process = pause_process_when(start_cli(shared_cluster, *command, f"--max-rate={max_rate}"),
                                     lambda: get_write_position(shared_cluster) > 0)
        mapped_rows[:] = ROWS + 1
        if is_resumed:
            process.kill()
        else:
            error = continue_process(process, expected_status=1).stderr
            assert "changed during the import" in error
        assert "files have changed" in shared_cluster.run_cli(*command).stderr
    export_table(shared_cluster, tmp_path, table).assert_contents(IDS, ROWS + 1)


def interrupt_import(cluster, table, files):
    """Returns the command. Deletes its checkpoint, which a later test would take for its own."""
    command = ["import", "--table", table, *files.flags]
    kill_process_when(start_cli(cluster, *command, "--max-rate=10"),
                      lambda: get_write_position(cluster) > 0)
    client = cluster.connect_to_cluster()
    client.delete(*client.scan_iter(match=CHECKPOINT_PATTERN, count=1000))
    return command


def test_imports_of_other_ids_from_one_path_are_distinct(shared_cluster, tmp_path, table):
    def save_in_new_directory(part):
        """Like a new container."""
        directory = tmp_path / "input"
        if directory.exists():
            directory.rename(tempfile.mkdtemp(dir=tmp_path))
        directory.mkdir()
        return ArrayFiles(directory, "part").save_arrays(IDS[part::2], ROWS[part::2])

    command = interrupt_import(shared_cluster, table, save_in_new_directory(0))
    save_in_new_directory(1)
    shared_cluster.run_cli(*command)
    assert list_tables(shared_cluster)[table]["state"] == "importing"
    save_in_new_directory(0)
    shared_cluster.run_cli(*command)
    export_table(shared_cluster, tmp_path, table).assert_contents(IDS, ROWS)


def test_import_of_regenerated_ids_replaces_the_interrupted_one(shared_cluster, tmp_path, table):
    files = ArrayFiles(tmp_path, "input").save_arrays(IDS[1:], ROWS[1:])
    command = interrupt_import(shared_cluster, table, files)
    files.save_arrays(IDS, ROWS)
    shared_cluster.run_cli(*command)
    export_table(shared_cluster, tmp_path, table).assert_contents(IDS, ROWS)


def test_job_name_replaces_an_import_of_other_files(shared_cluster, tmp_path, table):
    files = ArrayFiles(tmp_path, "old").save_arrays(IDS[1:], ROWS[1:] + 1)
    files.flags += ["--job", "nightly"]
    interrupt_import(shared_cluster, table, files)
    files = ArrayFiles(tmp_path, "new").save_arrays(IDS, ROWS)
    command = ["import", "--table", table, *files.flags]
    assert b'until the import with --job "nightly"' in shared_cluster.run_cli(*command).stdout
    shared_cluster.run_cli(*command, "--job", "nightly")
    export_table(shared_cluster, tmp_path, table).assert_contents(IDS, ROWS)


def test_parts_are_imported_concurrently(shared_cluster, tmp_path, table):
    parts = [slice(start, None, 8) for start in range(8)] + [slice(0)] * 4
    commands = [["import", "--table", table,
                 *ArrayFiles(tmp_path, str(index)).save_arrays(IDS[part], ROWS[part]).flags]
                for index, part in enumerate(parts)]
    for process in [start_cli(shared_cluster, *command) for command in commands]:
        finish_process(process)
    export_table(shared_cluster, tmp_path, table).assert_contents(IDS, ROWS)
