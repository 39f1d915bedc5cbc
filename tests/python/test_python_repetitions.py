"""The options, interrupts and repetitions of imports and restores."""

import concurrent.futures
import json
import signal
import threading

import numpy as np
import pytest

import slotkv
from harness.batch_proxy import open_batch_proxy
from harness.bulk import (ArrayFiles, connect_native_client, get_error, kill_process_when,
                          start_cli)
from harness.catalog import CHANGE_CATALOG, READ_CATALOG
from harness.programs import finish_process, wait_until
from slotkv.readers import FileBatches

IDS = np.arange(3000)
KEYS = [b"key:%d" % index for index in IDS]


def make_rows(value, row_count=len(IDS)):
    return np.full((row_count, 4), value, np.float32)


def read_values(table, ids=IDS):
    return set(table.get_rows(ids)[0].flat)


def list_checkpoints(client):
    return [json.loads(value) for _, value in client.scan(b"slotkv:checkpoint:")]


def interrupt_batches(client, name, ids, value):
    def generate_batches():
        yield ids[:2000], make_rows(value, 2000)
        raise ConnectionError

    with pytest.raises(ConnectionError):
        client.import_batches(name, generate_batches(), max_rate=10_000)


def make_import_command(directory, name, ids, value):
    files = ArrayFiles(directory, f"input {value}").save_arrays(ids, make_rows(value, len(ids)))
    return ["import", "--table", name, *files.flags]


@pytest.fixture
def own_client(cluster):
    cluster.create()
    cluster.wait_until_settled()
    with connect_native_client(cluster) as client:
        yield client


def test_explicit_none_is_not_inherited(client, table_name, caplog):
    live = client.create_table(table_name, "float32", 4, ttl=3600, initializer=slotkv.Uniform(1.0))
    batches = [make_rows(1)]
    version = client.import_batches(table_name, batches, new_version=True, ttl=None)
    assert (version.ttl, version.initializer) == (None, None)
    version = client.import_batches(table_name, batches, new_version=True)
    assert (version.ttl, version.initializer) == (live.ttl, live.initializer)
    assert "time to live of 3600000 ms" in caplog.text
    with pytest.raises(slotkv.SchemaMismatchError):
        client.import_batches(table_name, batches, ttl=None)
    assert read_values(client.import_batches(table_name, batches, ttl=3600, optimizer=None)) == {1}


def test_options_are_compared_with_a_table_that_appears_during_the_import(
        shared_cluster, client, table_name):
    def create_table(body):
        client.create_table(table_name, "float32", 4, ttl=2)
        return True

    with open_batch_proxy(shared_cluster) as proxy:
        with slotkv.Client(proxy.seed, password="", timeout=120) as proxied_client:
            proxy.filter_write = create_table
            with pytest.raises(slotkv.SchemaMismatchError):
                proxied_client.import_batches(table_name, [make_rows(1)], ttl=3600)
    assert not client.open_table(table_name).get_rows(IDS)[1].any()


def test_file_without_batches_needs_an_existing_table(client, table, tmp_path):
    (tmp_path / "empty").touch()
    batches = FileBatches(tmp_path / "empty", lambda path: iter(()))
    version = client.create_version(table.name, "float32", 4)
    for name, expected in {table.name: table, f"{table.name}@{version.version}": version}.items():
        assert client.import_batches(name, batches).version == expected.version
    for name, source in (("absent", batches), (table.name, iter(()))):
        with pytest.raises(ValueError, match="is empty"):
            client.import_batches(name, source)


@pytest.mark.parametrize("call", ["restore", "import"])
def test_interrupt_stops_the_writes(client, table, tmp_path, start_script, call):
    path = tmp_path / "table.dump"
    table.put_rows(IDS, make_rows(1))
    slotkv.dump(client, path, tables=[table.name])
    source = {
        "restore": f"slotkv.restore(client, {str(path)!r}, max_rate=100)",
        "import": f"client.import_batches({table.name!r}, [rows], new_version=True, max_rate=100)",
    }[call]
    process = start_script(f"""
        import numpy, signal
        signal.signal(signal.SIGINT, signal.default_int_handler)
        rows = numpy.ones(({len(IDS)}, 4), "float32")
        with slotkv.Client(seed, password="", timeout=120) as client:
            try:
                {source}
            except KeyboardInterrupt:
                print("interrupted")
    """)
    wait_until(lambda: len(client.list_versions(table.name)) == 2)
    version, _ = client.list_versions(table.name)[-1]
    wait_until(lambda: version.get_rows(IDS)[1].any())
    process.send_signal(signal.SIGINT)
    row_count = version.get_rows(IDS)[1].sum()
    assert b"interrupted" in finish_process(process).stdout
    assert version.get_rows(IDS)[1].sum() <= row_count + 40  # At this rate, a batch has one row.
    assert client.open_table(table.name).version == table.version


def test_finished_import_needs_a_choice_once_rows_have_changed(shared_cluster, table, tmp_path):
    command = make_import_command(tmp_path, table.name, IDS, 1)
    for _ in range(2):
        shared_cluster.run_cli(*command)
    table.put_rows(IDS[-1:], make_rows(2, 1))
    assert "written this input completely" in get_error(shared_cluster, *command)
    assert "writes nothing" in shared_cluster.run_cli(*command, "--resume").stderr
    assert read_values(table) == {1, 2}
    shared_cluster.run_cli(*command, "--restart")
    assert read_values(table) == {1}
    shared_cluster.run_cli(*make_import_command(tmp_path, table.name, IDS, 3))
    assert "written this input completely" in get_error(shared_cluster, *command)
    assert read_values(table) == {3}
    shared_cluster.run_cli(*command, "--restart")
    assert read_values(table) == {1}


def test_finished_batches_need_a_choice_once_rows_have_changed(client, table):
    rows = make_rows(1)
    for _ in range(2):
        client.import_batches(table.name, iter([rows]))
    table.delete_rows([5])
    with pytest.raises(slotkv.ImportFailedError, match="completely.*restart=True"):
        client.import_batches(table.name, iter([rows[:7], rows[7:]]))
    client.import_batches(table.name, [rows], resume=True)
    assert read_values(table) == {0, 1}
    rows[-1] = 2
    client.import_batches(table.name, iter([rows]))
    assert read_values(table) == {1, 2}


def test_long_batches_are_recognized_by_their_first_rows(client, table_name):
    rows = np.ones((20, 2**17), np.float64)
    table = client.import_batches(table_name, [rows])
    rows[-1] = 2
    for options in ({}, {"resume": True}):
        with pytest.raises(slotkv.ImportFailedError, match="same 16 MiB.*restart=True"):
            client.import_batches(table_name, [rows], **options)
    rows[10] = 3
    client.import_batches(table_name, [rows])
    np.testing.assert_array_equal(table.get_rows(IDS[:20])[0], rows)


def test_import_that_is_paused_before_its_first_query_keeps_newer_rows(shared_cluster, table,
                                                                       tmp_path):
    command = make_import_command(tmp_path, table.name, IDS, 1)
    is_delayed, is_released = threading.Event(), threading.Event()

    def delay_query(body):
        is_delayed.set()
        wait_until(is_released.is_set)
        return True

    with open_batch_proxy(shared_cluster) as proxy:
        proxy.filtered_types = {READ_CATALOG}
        proxy.filter_write = delay_query
        process = shared_cluster.programs.start_process("slotkv", *command, "--seed", proxy.seed)
        wait_until(is_delayed.is_set)
        shared_cluster.run_cli(*command)
        table.put_rows(IDS, make_rows(2))
        is_released.set()
        finish_process(process, expected_status=1)
    assert read_values(table) == {2}


def test_batches_do_not_overwrite_an_import_that_ran_during_their_first_batch(client, table):
    def generate_batches():
        client.import_batches(table.name, [make_rows(2)])
        yield make_rows(1)

    with pytest.raises(slotkv.ConflictError, match="another run has taken over"):
        client.import_batches(table.name, generate_batches())
    assert read_values(table) == {2}


def test_restore_needs_restart_while_one_of_its_versions_remains(client, table, tmp_path):
    other_name = client.create_table(f"{table.name}_other", "float32", 4).name
    slotkv.dump(client, tmp_path / "dump", tables=[table.name, other_name])
    client.drop_table(other_name)
    slotkv.restore(client, tmp_path / "dump")
    client.drop_table(other_name)
    with pytest.raises(slotkv.BackupFailedError, match="restart=True"):
        slotkv.restore(client, tmp_path / "dump")
    assert len(client.list_versions(table.name)) == 2
    slotkv.restore(client, tmp_path / "dump", restart=True)
    assert len(client.list_versions(table.name)) == 3


def test_import_needs_restart_after_a_publication(shared_cluster, client, table, tmp_path):
    command = make_import_command(tmp_path, table.name, IDS, 1)
    interrupt_batches(client, table.name, IDS, 3)
    table.delete_rows(IDS)
    process = start_cli(shared_cluster, *command, "--max-rate=100")
    wait_until(lambda: table.get_rows(IDS)[1].any())
    version = client.import_batches(table.name, [make_rows(2)], new_version=True, job="other")
    client.publish([version])
    assert "a publication has replaced" in finish_process(process, expected_status=1).stderr
    client.drop_version(table)
    shared_cluster.run_cli(*make_import_command(tmp_path, table.name, IDS, 2), "--new-version")
    version, _ = client.list_versions(table.name)[-1]
    client.publish([version])
    assert "was published since" in get_error(shared_cluster, *command)
    with pytest.raises(slotkv.ImportFailedError, match="was published since"):
        client.import_batches(table.name, [make_rows(3)])
    assert read_values(version) == {2}
    shared_cluster.run_cli(*command, "--restart")
    assert read_values(version) == {1}


def test_receipt_of_another_version_skips_no_import(client, table):
    client.import_batches(table.name, [make_rows(1)])
    client.publish([client.create_version(table.name, "float32", 4)])
    with pytest.raises(slotkv.ImportFailedError, match="was published since"):
        client.import_batches(table.name, [make_rows(1)], resume=True)
    assert read_values(client.import_batches(table.name, [make_rows(1)], restart=True)) == {1}


def test_table_restore_needs_a_choice_after_a_publication(shared_cluster, client, table, tmp_path):
    command = ["restore", tmp_path / "table.dump"]
    table.put_rows(IDS, make_rows(1))
    slotkv.dump(client, command[1], tables=[table.name])

    def has_written_rows():
        version, state = client.list_versions(table.name)[-1]
        return state == "importing" and version.get_rows(IDS)[1].any()

    kill_process_when(start_cli(shared_cluster, *command, "--max-rate=100"), has_written_rows)
    client.publish([client.create_version(table.name, "float32", 4)])
    assert "published since" in get_error(shared_cluster, *command)
    shared_cluster.run_cli(*command, "--resume")
    assert read_values(client.open_table(table.name)) == {1}


@pytest.mark.parametrize("is_hidden", [False, True])
@pytest.mark.parametrize("replaced_row", ["none", "written", "in flight"])
def test_batches_resume_unless_another_import_has_replaced_a_row(cluster, own_client, is_hidden,
                                                                 replaced_row):
    if not is_hidden:
        own_client.create_table("items", "float32", 4)
    interrupt_batches(own_client, "items", IDS, 1)
    [checkpoint] = list_checkpoints(own_client)
    assert 1 < checkpoint["written_position"] < checkpoint["ranges"][-1]["end_position"]
    row_id = {"none": -1, "written": 1, "in flight": checkpoint["written_position"]}[replaced_row]
    table = own_client.import_batches("items", [([row_id], make_rows(2, 1))])
    options = {}
    if replaced_row != "none":
        for _ in range(2):
            with pytest.raises(slotkv.ImportFailedError, match="another import"):
                own_client.import_batches("items", [make_rows(1)])
        options["restart"] = True
    own_client.import_batches("items", [make_rows(1)], **options)
    assert read_values(table) == {1}


def test_import_notices_one_that_began_before_it(shared_cluster, client, table, tmp_path):
    command = make_import_command(tmp_path, table.name, IDS, 1)

    def generate_batches():
        yield [-1], make_rows(2, 1)
        kill_process_when(start_cli(shared_cluster, *command, "--max-rate=400"),
                          lambda: table.get_rows(500)[1])
        yield IDS, make_rows(2)

    client.import_batches(table.name, generate_batches())
    assert "another import" in get_error(shared_cluster, *command)


def test_table_restore_is_published_once(shared_cluster, client, table, tmp_path):
    path = tmp_path / "table.dump"
    table.put_rows(IDS, make_rows(1))
    slotkv.dump(client, path, tables=[table.name])

    def is_published():
        return client.open_table(table.name).version != table.version

    with open_batch_proxy(shared_cluster) as proxy:
        proxy.filter_write = lambda body: not is_published()
        kill_process_when(
            shared_cluster.programs.start_process("slotkv", "restore", path, "--seed", proxy.seed),
            is_published)
    version = client.open_table(table.name)
    version.put_rows(IDS, make_rows(2))
    shared_cluster.run_cli("restore", path)
    assert "written this input completely" in get_error(shared_cluster, "restore", path)
    shared_cluster.run_cli("restore", path, "--resume")
    assert len(client.list_versions(table.name)) == 2
    assert read_values(client.open_table(table.name)) == {2}
    shared_cluster.run_cli("restore", path, "--restart")
    assert read_values(client.open_table(table.name)) == {1}


def test_merge_continues_no_run_of_another_part_count(cluster, own_client, tmp_path):
    command = ["restore", tmp_path / "keys.dump", "--merge"]
    own_client.put_many(dict.fromkeys(KEYS, b"old"))
    cluster.run_cli("dump", command[1])
    own_client.delete_many(KEYS)
    kill_process_when(start_cli(cluster, *command, "--max-rate=400"),
                      lambda: own_client.get_many(KEYS).count(b"old") > 300)
    for index in range(2):
        assert "has the part count 1" in get_error(cluster, *command, f"--part={index}/2")
    for process in [start_cli(cluster, *command, "--restart", f"--part={index}/2")
                    for index in range(2)]:
        finish_process(process)
    own_client.put_many(dict.fromkeys(KEYS, b"new"))
    assert "--restart" in get_error(cluster, *command)
    cluster.run_cli(*command, "--restart")
    assert set(own_client.get_many(KEYS)) == {b"old"}

    own_client.put(KEYS[0], b"new")
    assert "written this input completely" in get_error(cluster, *command)
    cluster.run_cli(*command, "--resume")
    assert own_client.get(KEYS[0]) == b"new"
    own_client.delete_many(KEYS)
    cluster.run_cli(*command)
    assert set(own_client.get_many(KEYS)) == {b"old"}


def test_table_restore_into_a_new_cluster_starts_at_a_random_id(client, table, own_client,
                                                                tmp_path):
    slotkv.dump(client, tmp_path / "table.dump", tables=[table.name])
    slotkv.restore(own_client, tmp_path / "table.dump")
    assert own_client.open_table(table.name).version > 1


def test_table_restore_outlasts_the_history_of_other_imports(cluster, own_client, tmp_path):
    own_client.import_batches("items", [make_rows(1)])
    slotkv.dump(own_client, tmp_path / "table.dump", tables=["items"])
    frame_count, is_released = 0, threading.Event()

    def delay_second_query(body):
        nonlocal frame_count
        frame_count += 1
        if frame_count > 1:
            is_released.wait()
        return True

    def run_imports(index):
        with connect_native_client(cluster) as client:
            for value in range(33):
                client.import_batches(f"other{index}", [make_rows(value, 1)])

    with open_batch_proxy(cluster) as proxy:
        proxy.filtered_types = {READ_CATALOG, CHANGE_CATALOG}
        proxy.filter_write = delay_second_query
        process = cluster.programs.start_process(
            "slotkv", "restore", tmp_path / "table.dump", "--timeout=3600", "--seed", proxy.seed)
        try:
            wait_until(lambda: frame_count > 1)
            with concurrent.futures.ThreadPoolExecutor(32) as pool:
                list(pool.map(run_imports, range(32)))
        finally:
            is_released.set()
        finish_process(process)
    assert len(own_client.list_versions("items")) == 2
