"""Points in time, increments, parts and restores of tables, through the command line."""

import concurrent.futures
import itertools
import signal
import threading

import numpy

from harness.bulk import (connect_native_client, continue_process, get_error, get_write_position,
                          kill_process_when, make_rows, start_cli)
from harness.dump import read_records, read_synced_bytes
from harness.programs import finish_process, wait_until


def create_clusters(*clusters):
    for cluster in clusters:
        cluster.create(cores=1)
    for cluster in clusters:
        cluster.wait_until_settled()


def read_contents(cluster):
    with connect_native_client(cluster) as client:
        return dict(client.scan())


def start_parts(cluster, part_count, *arguments):
    return [start_cli(cluster, *arguments, f"--part={index}/{part_count}")
            for index in range(part_count)]


def run_parts(cluster, part_count, *arguments):
    return list(map(finish_process, start_parts(cluster, part_count, *arguments)))


def make_serial_write(step):
    """Returns a key, and its value or None. No two consecutive steps are deletes."""
    return b"key:%d" % (step * 7919 % 300), None if step % 7 == 3 else b"%d" % step


def replay_serial_writes(step_count):
    values = dict(map(make_serial_write, range(step_count)))
    return {key: value for key, value in values.items() if value is not None}


def test_dumps_under_writes_a_kill_and_a_move_are_points_in_time(cluster, other_cluster, tmp_path):
    create_clusters(cluster, other_cluster)
    step_counts, is_stopped = [0], threading.Event()

    def write_serially(client):
        for step in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
            key, value = make_serial_write(step)
            client.delete(key) if value is None else client.put(key, value)
            step_counts.append(step + 1)

    paths = [tmp_path / name for name in ("full", "first", "second")]
    faults = [lambda: cluster.kill_processes(1),
              lambda: cluster.run_local("start"),
              lambda: cluster.run_cli("cluster", "move-slots", "--slots", "0-4000", "--to", 2)]
    step_ranges = []
    with connect_native_client(cluster) as client, concurrent.futures.ThreadPoolExecutor() as pool:
        writer = pool.submit(write_serially, client)
        try:
            wait_until(lambda: step_counts[-1] > 300 or writer.done())
            for index, inject_fault in enumerate(faults):
                min_count = step_counts[-1]
                flags = ["--since", paths[index - 1]] if index else ["--max-rate=100"]
                processes = start_parts(cluster, [2, 3, 1][index], "dump", paths[index], *flags)
                inject_fault()
                for process in processes:
                    finish_process(process)
                step_ranges.append(range(min_count, step_counts[-1] + 2))
        finally:
            is_stopped.set()
        writer.result()
    for index, step_range in enumerate(step_ranges):
        run_parts(other_cluster, index + 1, "restore", *paths[:index + 1])
        values = read_contents(other_cluster)
        last_step = max(map(int, values.values()))
        assert any(count in step_range and values == replay_serial_writes(count)
                   for count in (last_step + 1, last_step + 2))
        with connect_native_client(other_cluster) as client:
            client.delete_many(values)


def test_increment_has_each_changed_key_once_or_a_new_base(cluster, tmp_path):
    create_clusters(cluster)
    ids, rows = numpy.arange(16_000), make_rows(16_000, 128)
    full, first, second = (tmp_path / name for name in ("full", "first", "second"))
    with connect_native_client(cluster) as client:
        table = client.import_batches("items", [rows])
        cluster.run_cli("dump", full)
        for _ in range(5):
            rows[:150] += 1
            table.put_rows(ids[:150], rows[:150])
        table.delete_rows(ids[-10:])
        assert b"Dumped 160 records" in cluster.run_cli("dump", first, "--since", full).stdout
        assert list(map(len, read_records(first))) == [160, 0, 0]
        assert first.stat().st_size <= 0.03 * full.stat().st_size
        table.delete_rows(ids[-20:])
    # Replicas that were copied have no log.
    for _ in range(3):
        cluster.run_local("add-node")
    for node in range(3):
        cluster.run_cli("cluster", "drain", "--node", node)
    assert "Took a new base of" in cluster.run_cli("dump", second, "--since", first).stderr
    assert second.stat().st_size <= 0.03 * full.stat().st_size
    cluster.run_cli("restore", full, first, second, "--table", "items")
    with connect_native_client(cluster) as client:
        restored_table = client.open_table("items")
        restored_rows, found = restored_table.get_rows(ids)
    assert restored_table.version != table.version
    assert numpy.flatnonzero(~found).tolist() == ids[-20:].tolist()
    assert numpy.array_equal(restored_rows[:-20], rows[:-20])


def test_invalid_chain_is_refused_before_any_write(cluster, other_cluster, tmp_path):
    create_clusters(cluster, other_cluster)
    full, first, second, foreign, foreign_increment = (
        tmp_path / name for name in ("full", "first", "second", "foreign", "foreign increment"))
    values = {}
    with connect_native_client(cluster) as client:
        for flags in ([full], [first, "--since", full], [second, "--since", first]):
            values |= {b"%d" % index: flags[0].name.encode() for index in range(len(values) + 50)}
            client.put_many(values)
            run_parts(cluster, 2, "dump", *flags)
    other_cluster.run_cli("dump", foreign)
    other_cluster.run_cli("dump", foreign_increment, "--since", foreign)
    file_names = sorted(tmp_path.glob("[fs]*"))
    assert len(file_names) == 8
    for arguments, expected_error in [
        ([tmp_path / "failed", "--since", foreign], "is of another cluster"),
        *(([path, "--since", second, "--overwrite"], "would replace")
          for path in (full, first, second)),
        ([tmp_path / "failed", "--table", "absent"], "does not exist"),
        ([tmp_path / "failed", "--part", "2/2"], "the part is 2/2"),
    ]:
        assert expected_error in get_error(cluster, "dump", *arguments)
    assert sorted(tmp_path.glob("[fs]*")) == file_names

    part, = tmp_path.glob("first.part1.*")
    for arguments, expected_error in [
        ([first], "the first file must be a full dump"),
        ([full, second], "an increment is missing"),
        ([full, first, first], "out of order"),
        ([full, full], "is a full dump"),
        ([full, foreign_increment], "is of another cluster"),
        ([part], "is one part of a dump"),
        ([full, "--table", "absent"], "has no table"),
    ]:
        assert expected_error in get_error(other_cluster, "restore", *arguments)
    contents = part.read_bytes()
    part.unlink()
    assert "part 1 of" in get_error(other_cluster, "restore", full, first, second)
    for damaged_contents, expected_error in [
        (next(tmp_path.glob("second.part1.*")).read_bytes(), "is not part 1 of the dump"),
        (contents[:-1], "is truncated"),
        (contents[:73] + bytes([contents[73] ^ 1]) + contents[74:], "wrong checksum"),
    ]:
        part.write_bytes(damaged_contents)
        assert expected_error in get_error(other_cluster, "restore", full, first, second)
    # Part 0 reads no damaged byte, but waits for the checks of part 1.
    intact_part, damaged_part = start_parts(other_cluster, 2, "restore", full, first, second)
    assert "wrong checksum" in finish_process(damaged_part, expected_status=1).stderr
    wait_until(lambda: read_contents(other_cluster))
    assert not values.keys() & read_contents(other_cluster).keys() and intact_part.poll() is None
    part.write_bytes(contents)
    other_cluster.run_cli("restore", full, first, second, "--part=1/2")
    finish_process(intact_part)
    assert read_contents(other_cluster) == values


def test_interrupted_dump_keeps_the_one_that_it_would_replace(cluster, tmp_path):
    create_clusters(cluster)
    path = tmp_path / "all.dump"
    with connect_native_client(cluster) as client:
        client.put_many({b"%d" % index: b"old" for index in range(1000)})
        run_parts(cluster, 2, "dump", path)
        old_files = {file: file.read_bytes() for file in tmp_path.glob("all.dump*")}
        client.put(b"new", b"new")
    for process in start_parts(cluster, 2, "dump", path, "--overwrite", "--max-rate=1"):
        kill_process_when(process, lambda: len(list(tmp_path.glob("*.checkpoint"))) == 2)
    assert {file: file.read_bytes() for file in old_files} == old_files
    results = run_parts(cluster, 2, "dump", path, "--overwrite", "--resume")
    assert all("Resuming after" in result.stderr for result in results)
    assert b"has 1001 records" in cluster.run_cli("restore", "--check", path).stdout
    new_files = set(tmp_path.glob("all.dump*"))
    assert len(new_files) == 2 and new_files & old_files.keys() == {path}


def test_key_that_is_renewed_during_a_dump_has_its_expiry_time_of_the_cut(cluster, tmp_path):
    create_clusters(cluster)
    path, keys = tmp_path / "all.dump", [b"key:%d" % index for index in range(100)]
    with connect_native_client(cluster) as client:
        client.put_many(dict.fromkeys(keys, bytes(1000)), ttl=600)
        kill_process_when(start_cli(cluster, "dump", path, "--max-rate=3"),
                          lambda: read_synced_bytes(tmp_path / "all.dump.checkpoint") > 1000)
        pipeline = cluster.connect_to_cluster().pipeline()
        for key in keys:
            pipeline.expire(key, 86400)
        assert all(pipeline.execute())
        assert "Resuming after" in cluster.run_cli("dump", path, "--resume").stderr
        client.delete_many(keys)
    assert b"Restored 100 records" in cluster.run_cli("restore", path).stdout
    for key in keys:
        pipeline.ttl(key)
    assert all(86400 - 600 < seconds <= 86401 for seconds in pipeline.execute())


def test_restored_tables_appear_together_and_whole(cluster, tmp_path):
    create_clusters(cluster)
    path = tmp_path / "model.dump"
    ids, rows, names = numpy.arange(2000), make_rows(2000, 4), ["items", "users"]
    with connect_native_client(cluster) as client:
        old_tables = [client.import_batches(name, [rows]) for name in (*names, "other")]
        result = cluster.run_cli("dump", "--table", "items", "--table", "users", path)
        assert b"Dumped 4000 records" in result.stdout
        for table in old_tables:
            table.put_rows(ids + 1, rows + 1)
        client.put(b"key", b"value")

        assert b"once its other parts" in cluster.run_cli("restore", path, "--part=0/2").stdout
        result = cluster.run_cli("dump", tmp_path / "all.dump")
        assert all(f"Omitting table {name}@" in result.stderr for name in names)
        result = cluster.run_cli("restore", "--check", tmp_path / "all.dump")
        assert b"has %d records" % (3 * (len(ids) + 1) + 1) in result.stdout
        paused_part = start_cli(cluster, "restore", path, "--part=1/2", "--max-rate=20")
        wait_until(lambda: len(list(client.scan_keys(prefix=b"slotkv:checkpoint:"))) == 2)
        paused_part.send_signal(signal.SIGSTOP)
        old_tables[0].put_rows([0], rows[:1] + 1)
        assert ([table.version for table in client.open_tables(names)]
                == [table.version for table in old_tables[:2]])
        assert b"All parts have finished" in cluster.run_cli("restore", path, "--part=1/2").stdout
        for table in client.open_tables(names):
            restored_rows, found = table.get_rows([*ids, len(ids)])
            assert numpy.array_equal(restored_rows[:-1], rows) and not found[-1]
            table.put_rows(ids, rows + 2)
        assert "another run" in continue_process(paused_part, expected_status=1).stderr
        for table in client.open_tables(names):
            assert numpy.array_equal(table.get_rows(ids)[0], rows + 2)
        assert numpy.array_equal(client.open_table("other").get_rows(ids + 1)[0], rows + 1)
        assert numpy.array_equal(old_tables[0].get_rows(ids + 1)[0], rows + 1)
        assert client.get(b"key") == b"value"
    assert get_write_position(cluster) == 0
