"""`dump` and `export` change only their own files, and a chain of dumps omits nothing silently."""

import contextlib
import io
import shutil
import signal

import numpy
import psutil
import pytest

from harness.bulk import (ArrayFiles, connect_native_client, get_error, import_arrays,
                          import_client_package, kill_process_when, make_rows,
                          pause_process_when, start_cli, write_values)
from harness.programs import TIMEOUT_SECONDS, finish_process, format_flags, wait_until
from harness.wire import read_varint

IDS = numpy.arange(1000)
ROWS = make_rows(len(IDS), 4)
AT_CUT, FINISHING = 1, 2  # Of PartStatus::Stage.


def start_part(cluster, path, index, count, *flags):
    return start_cli(cluster, "dump", path, f"--part={index}/{count}", *flags)


def dump_in_parts(cluster, path, *flags):
    return [finish_process(process)
            for process in [start_part(cluster, path, index, 2, *flags) for index in range(2)]]


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def read_status(path, index):
    """Returns the heartbeat, the stage and the ready ID of a part, or zeros."""
    status_path = path.with_name(f"{path.name}.part{index}.status")
    contents = status_path.read_bytes() if status_path.exists() else b""
    if not contents:
        return 0, 0, 0
    stream = io.BytesIO(contents[16:])
    _record_bytes, heartbeat, _source_id, stage, ready_id = (read_varint(stream) for _ in range(5))
    return heartbeat, stage, ready_id


@pytest.mark.parametrize("suffix", ["checkpoint", "checkpoint.tmp", "partial", "spool",
                                    "spool.tmp", "cut", "part0.status", "replaced"])
def test_dump_refuses_a_foreign_file_with_a_temporary_name(shared_cluster, tmp_path, suffix):
    write_values(shared_cluster, {b"key": b"value"})
    foreign_path = tmp_path / f"model.{suffix}"
    shared_cluster.run_cli("dump", foreign_path)
    for contents in (foreign_path.read_bytes(), b"notes", bytes(1000)):
        foreign_path.write_bytes(contents)
        for flags in ([], ["--resume", "--overwrite"]):
            error = get_error(shared_cluster, "dump", tmp_path / "model", "--part=0/2",
                              "--timeout=2", *flags)
            assert f"needs the name {foreign_path}" in error
            assert read_files(tmp_path) == {foreign_path.name: contents}


@pytest.mark.parametrize("name", ["rows.checkpoint", "rows.checkpoint.tmp", "rows.partial",
                                  "ids.partial"])
def test_export_refuses_a_foreign_file_with_a_temporary_name(shared_cluster, tmp_path, name):
    import_arrays(shared_cluster, tmp_path, "exported", IDS, ROWS)
    shutil.copy(ArrayFiles(tmp_path, "input").rows, tmp_path / name)
    expected_files = read_files(tmp_path)
    command = ["export", "--table=exported", "--overwrite", "--rows", tmp_path / "rows", "--ids"]
    error = get_error(shared_cluster, *command, tmp_path / "ids")
    assert f"needs the name {tmp_path / name}" in error
    assert read_files(tmp_path) == expected_files
    (tmp_path / name).unlink()
    if name.startswith("rows"):
        assert "is a temporary file" in get_error(shared_cluster, *command, tmp_path / name)


@pytest.mark.parametrize("command, suffix", [
    ("dump", "checkpoint"), ("dump", "partial"), ("dump", "spool"),
    ("export", "checkpoint"), ("export", "partial"),
])
def test_foreign_file_that_appears_during_the_command_is_kept(shared_cluster, tmp_path, command,
                                                              suffix):
    import_arrays(shared_cluster, tmp_path, "replaced", IDS, ROWS)
    path, new_path = tmp_path / "model", tmp_path / "new"
    flags = [path] if command == "dump" else ["--rows", path, "--ids", tmp_path / "ids"]
    process = pause_process_when(
        start_cli(shared_cluster, command, "--table=replaced", "--max-rate=300", *flags),
        (tmp_path / "model.checkpoint").exists)
    wait_until(lambda: psutil.Process(process.pid).status() == psutil.STATUS_STOPPED)
    new_path.write_bytes(b"weights")
    foreign_path = new_path.replace(tmp_path / f"model.{suffix}")
    process.send_signal(signal.SIGCONT)
    process.communicate(timeout=TIMEOUT_SECONDS)
    assert foreign_path.read_bytes() == b"weights"
    assert path.exists() == (process.returncode == 0)


@pytest.mark.parametrize("size", [0, 5, 40])
def test_dump_replaces_its_own_torn_files(shared_cluster, tmp_path, size):
    write_values(shared_cluster, {b"torn:%d" % index: b"value" for index in range(1000)})
    path = tmp_path / "all.dump"
    kill_process_when(start_cli(shared_cluster, "dump", path, "--max-rate=20"),
                      (tmp_path / "all.dump.checkpoint").exists)
    shutil.copy(tmp_path / "all.dump.checkpoint", tmp_path / "all.dump.checkpoint.tmp")
    for name, contents in read_files(tmp_path).items():
        (tmp_path / name).write_bytes(contents[:size])
    shared_cluster.run_cli("dump", path, "--resume")
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("case", ["copy is replaced", "original is replaced", "parts are copied"])
def test_overwrite_keeps_the_parts_that_another_manifest_needs(shared_cluster, tmp_path, case):
    write_values(shared_cluster, {b"key": b"value"})
    kept_path, replaced_path = tmp_path / "monday.dump", tmp_path / "latest.dump"
    source, copy = ((kept_path, replaced_path) if case == "copy is replaced"
                    else (replaced_path, kept_path))
    dump_in_parts(shared_cluster, source)
    for path in list(tmp_path.iterdir()) if case == "parts are copied" else [source]:
        shutil.copy(path, tmp_path / path.name.replace(source.name, copy.name))
    dump_in_parts(shared_cluster, replaced_path, "--overwrite")
    for path in kept_path, replaced_path:
        shared_cluster.run_cli("restore", "--check", path)
    assert len(list(tmp_path.iterdir())) == 4


def start_parts_until_cut(cluster, path):
    """Returns three parts by index. Part 2 has published its file, and part 1 is paused before."""
    write_values(cluster, {b"part:%d" % index: b"value" for index in range(1000)})
    processes = {index: start_part(cluster, path, index, 3) for index in (0, 2)}
    wait_until(lambda: read_status(path, 0)[2] and read_status(path, 2)[2])
    # Part 0 counts a status once it has seen it change.
    for index in (2, 0, 0, 0):
        heartbeat = read_status(path, index)[0]
        wait_until(lambda: read_status(path, index)[0] != heartbeat)
    processes[2].send_signal(signal.SIGSTOP)
    processes[1] = start_part(cluster, path, 1, 3)
    wait_until(lambda: read_status(path, 1)[1] == AT_CUT)
    processes[1].send_signal(signal.SIGSTOP)
    processes[2].send_signal(signal.SIGCONT)
    wait_until(lambda: read_status(path, 2)[1] == FINISHING)
    return processes


@pytest.mark.parametrize("case", ["repeated", "resumed with overwrite", "next dump"])
def test_part_that_is_repeated_after_the_dump_is_complete(shared_cluster, tmp_path, case):
    path = tmp_path / "all.dump"
    processes = start_parts_until_cut(shared_cluster, path)
    kill_process_when(processes.pop(2), lambda: True)
    processes[1].send_signal(signal.SIGCONT)
    for process in processes.values():
        finish_process(process)
    manifest = path.read_bytes()
    flags = [] if case == "repeated" else ["--resume", "--overwrite"]
    if case == "next dump":
        for process in [start_part(shared_cluster, path, index, 3, *flags) for index in (2, 1, 0)]:
            finish_process(process)
    else:
        result = finish_process(start_part(shared_cluster, path, 2, 3, "--timeout=3", *flags))
        assert "The dump is complete" in result.stderr
    assert (path.read_bytes() != manifest) == (case == "next dump")
    shared_cluster.run_cli("restore", "--check", path)
    assert len(list(tmp_path.iterdir())) == 3


def dump_and_keep_files(cluster, path, part_count, other_paths=()):
    """Leaves a complete dump with its spools, as a kill of all parts after the publication does."""
    write_values(cluster, {b"key": b"value"})
    kept_paths = [*other_paths, *(path.with_name(f"{path.name}{suffix}.spool")
                                  for suffix in ("", ".part1")[:part_count])]
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open(kept_path, "w+b")) for kept_path in kept_paths]
        results = [finish_process(process) for process in [
            start_part(cluster, path, index, part_count) for index in range(part_count)]]
        for kept_path, file in zip(kept_paths, files):
            kept_path.write_bytes(file.read())
    return results[0]


@pytest.mark.parametrize("part_count", [1, 2])
def test_first_part_that_is_killed_after_the_publication_completes(shared_cluster, tmp_path,
                                                                   part_count):
    path = tmp_path / "all.dump"
    first_result = dump_and_keep_files(shared_cluster, path, part_count)
    manifest = path.read_bytes()
    for other_flags in ([f"--part=0/{part_count}"], ["--part=0/3", "--resume"]):
        assert "pass --overwrite" in get_error(shared_cluster, "dump", path, *other_flags)
    results = [finish_process(start_part(shared_cluster, path, index, part_count, "--resume",
                                         "--timeout=3")) for index in range(part_count)]
    assert results[0].stdout == first_result.stdout
    assert path.read_bytes() == manifest
    assert len(list(tmp_path.iterdir())) == part_count
    assert "pass --overwrite" in get_error(shared_cluster, "dump", path, f"--part=0/{part_count}",
                                           "--resume")


@pytest.mark.parametrize("is_other_part_waiting", [False, True])
def test_overwriting_first_part_keeps_its_published_dump_only_for_a_waiting_part(
        shared_cluster, tmp_path, is_other_part_waiting):
    path = tmp_path / "all.dump"
    status_path = tmp_path / "all.dump.part1.status"
    dump_and_keep_files(shared_cluster, path, 2, [status_path] * is_other_part_waiting)
    manifest = path.read_bytes()
    flags = ["--resume", "--overwrite"]
    if is_other_part_waiting:
        finish_process(start_part(shared_cluster, path, 0, 2, "--timeout=3", *flags))
    else:
        dump_in_parts(shared_cluster, path, *flags)
    assert (path.read_bytes() == manifest) == is_other_part_waiting
    shared_cluster.run_cli("restore", "--check", path)


@pytest.mark.parametrize("is_published", [False, True])
def test_first_part_that_is_killed_removes_replaced_parts_only_after_the_publication(
        shared_cluster, tmp_path, is_published):
    path = tmp_path / "all.dump"
    dump_in_parts(shared_cluster, path)
    old_files = read_files(tmp_path)
    [old_part] = tmp_path.glob("*.part1.*")
    # Restoring the record and the old part gives the state of a kill just after the rename.
    with connect_native_client(shared_cluster) as client, import_client_package().start_dump(
            client, path, overwrite=True) as dump:
        wait_until(dump.is_ready)
        record_path = tmp_path / "all.dump.replaced"
        with open(record_path, "w+b") as record:
            dump.wait()
            record_path.write_bytes(record.read())
    old_part.write_bytes(old_files[old_part.name])
    if not is_published:
        path.write_bytes(old_files[path.name])
    kill_process_when(start_part(shared_cluster, path, 0, 2, "--overwrite"),
                      (tmp_path / "all.dump.spool").exists)
    assert old_part.exists() != is_published
    shared_cluster.run_cli("restore", "--check", path)


def test_first_part_that_is_killed_before_the_publication_leaves_no_file(shared_cluster, tmp_path):
    path = tmp_path / "all.dump"
    dump_and_keep_files(shared_cluster, path, 2)
    path.rename(tmp_path / "all.dump.partial")
    dump_in_parts(shared_cluster, path, "--resume")
    shared_cluster.run_cli("restore", "--check", path)
    assert len(list(tmp_path.iterdir())) == 2


@pytest.mark.parametrize("killed_index", range(3))
def test_part_that_is_killed_after_the_cut_is_repeated_alone(shared_cluster, tmp_path,
                                                             killed_index):
    path = tmp_path / "all.dump"
    processes = start_parts_until_cut(shared_cluster, path)
    kill_process_when(processes[killed_index], lambda: True)
    processes[killed_index] = start_part(shared_cluster, path, killed_index, 3, "--resume")
    wait_until(lambda: read_status(path, killed_index)[1] not in (AT_CUT, FINISHING))
    processes[1].send_signal(signal.SIGCONT)
    for process in processes.values():
        assert "Starting from the beginning" not in finish_process(process).stderr or (
            process is processes[1] and killed_index == 1)
    with connect_native_client(shared_cluster) as client:
        key_count = len(list(client.scan_keys()))
    assert b"has %d records" % key_count in shared_cluster.run_cli("restore", "--check",
                                                                   path).stdout
    assert len(list(tmp_path.iterdir())) == 3


@pytest.mark.parametrize("first_flags, expected_omission", [
    ([], "the whole cluster"), (["--table=items", "--table=users"], "the table users"),
])
def test_restore_refuses_a_chain_whose_increment_selects_less(shared_cluster, tmp_path,
                                                              first_flags, expected_omission):
    for name in "items", "users":
        import_arrays(shared_cluster, tmp_path, name, IDS, ROWS)
    paths = [tmp_path / name for name in ("monday", "noon", "tuesday")]
    shared_cluster.run_cli("dump", paths[0], *first_flags)
    shared_cluster.run_cli("dump", paths[1], "--since", paths[0], "--table=items")
    result = shared_cluster.run_cli("dump", paths[2], "--since", paths[1])
    assert "has only the tables items" in result.stderr
    for flags in ([], ["--check"]):
        error = get_error(shared_cluster, "restore", *paths, *flags)
        assert f"{paths[0]} has {expected_omission}" in error
    result = shared_cluster.run_cli("restore", *paths, "--table=items", "--check")
    assert b"has %d records" % len(IDS) in result.stdout


def test_dump_omits_a_staged_version_whose_import_is_unfinished(cluster, tmp_path):
    for name in "admin", "backup":
        (tmp_path / name).write_text(f"{name} password")
    (tmp_path / "credentials.toml").write_text(
        '[backup]\npassword_file = "backup"\nread = ["*"]\nread_keys = ["*"]\ntake_cuts = true\n')
    cluster.programs.environment["SLOTKV_PASSWORD"] = "admin password"
    cluster.create(cores=1, server_option=f"credentials-file={tmp_path / 'credentials.toml'}")
    import_arrays(cluster, tmp_path, "items", IDS[:10], ROWS[:10])
    version = cluster.run_cli("table", "create-version", "items").stdout.decode().strip()
    files = ArrayFiles(tmp_path, "new").save_arrays(IDS, ROWS)
    command = ["import", "--table", version, *files.flags]
    with import_client_package().Client(cluster.seed, password="admin password") as client:
        table = client.open_table(version)
        kill_process_when(start_cli(cluster, *command, "--max-rate=20"),
                          lambda: table.get_rows(IDS)[1].any())
    for name in "admin", "backup":
        path, flags = tmp_path / f"{name}.dump", format_flags(password_file=tmp_path / name)
        assert f"Omitting table {version}" in cluster.run_cli("dump", path, *flags).stderr
        assert b"has 10 records" in cluster.run_cli("restore", "--check", path).stdout
        error = get_error(cluster, "dump", tmp_path / "version.dump", "--table", version, *flags)
        assert "until its import has finished" in error
    cluster.run_cli(*command)
    cluster.run_cli("dump", tmp_path / "increment", "--since", path)
    result = cluster.run_cli("restore", "--check", path, tmp_path / "increment")
    assert b"has %d records" % (10 + len(IDS)) in result.stdout


def test_malformed_seed_is_refused_at_once(programs, tmp_path):
    error = programs.get_error("slotkv", "dump", tmp_path / "all.dump", "--timeout=3600",
                               "--seed=127.0.0.1:1,127.0.0.1:2")
    assert "invalid address" in error


def test_dump_omits_only_checkpoints_and_reports_them(cluster, tmp_path):
    cluster.create(cores=1)
    keys = [b"slotkv:checkpoint:step-2000", b"slotkv:tables:5", b"slotkv:tables:imports:5"]
    checkpoint_key = b"slotkv:checkpoint:job:1:0000000000000001"
    with connect_native_client(cluster) as client:
        client.put_many(dict.fromkeys([*keys, checkpoint_key], b"value"))
        assert checkpoint_key.decode() in cluster.run_cli("dump", tmp_path / "all.dump").stderr
        client.delete_many([*keys, checkpoint_key])
        cluster.run_cli("restore", tmp_path / "all.dump")
        assert dict(client.scan()) == dict.fromkeys(keys, b"value")


def test_restore_opens_more_files_than_its_soft_limit(shared_cluster, tmp_path):
    paths = [tmp_path / str(index) for index in range(16)]
    shared_cluster.run_cli("dump", paths[0])
    for previous_path, path in zip(paths, paths[1:]):
        shared_cluster.run_cli("dump", path, "--since", previous_path)
    shared_cluster.programs.run_command("prlimit", f"--nofile={len(paths)}:", "slotkv", "restore",
                                        "--check", *paths)
