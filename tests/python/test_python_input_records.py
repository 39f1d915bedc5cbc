"""An input that an earlier run has begun to write is resumed, proven harmless or refused."""

import asyncio
import concurrent.futures
import threading

import numpy as np
import pytest

import slotkv
from harness.batch_proxy import open_batch_proxy
from harness.bulk import ArrayFiles, connect_native_client, get_error, kill_process_when, start_cli
from harness.catalog import CHANGE_CATALOG, encode_row_key
from harness.programs import finish_process, wait_until
from harness.wire import encode_frame, read_frame

IDS = np.arange(3000)
BEGIN_JOB, FINISH_JOB, FINISH_IMPORT = b"\x03", b"\x05", b"\x09"


def make_rows(value, row_count=len(IDS)):
    return np.full((row_count, 4), value, np.float32)


def read_values(client, name):
    return set(client.open_table(name).get_rows(IDS)[0].flat)


def make_command(directory, name, rows, ids=IDS):
    files = ArrayFiles(directory, f"input {rows.sum()}").save_arrays(ids, rows)
    return ["import", "--table", name, *files.flags]


def kill_import(cluster, client, command):
    """Requires: the newest version of the command's table has no row."""
    def has_written_rows():
        versions = client.list_versions(command[2])
        return versions and versions[-1][0].get_rows(50)[1]

    kill_process_when(start_cli(cluster, *command, "--max-rate=100"), has_written_rows)


def interrupt_batches(client, name, batches):
    def generate_batches():
        yield from batches
        raise ConnectionError

    with pytest.raises(ConnectionError):
        client.import_batches(name, generate_batches(), max_rate=10_000)


def send_command(cluster, body):
    """Returns whether it has succeeded."""
    with cluster.open_socket() as connection:
        connection.sendall(encode_frame(CHANGE_CATALOG, body))
        return read_frame(connection.makefile("rb"))[1][0] == 0


def publish_version(client, name, value):
    version = client.create_version(name, "float32", 4)
    version.put_rows(IDS, make_rows(value))
    client.publish([version])


@pytest.mark.parametrize("is_hidden, flags", [(True, []), (True, ["--resume"]),
                                              (False, ["--resume"])])
def test_interrupted_import_reverts_no_successor(shared_cluster, client, table_name, tmp_path,
                                                 is_hidden, flags):
    if not is_hidden:
        client.create_table(table_name, "float32", 4)
    rows = make_rows(1)
    command = make_command(tmp_path, table_name, rows)
    kill_import(shared_cluster, client, command)
    rows[-1] = 2
    shared_cluster.run_cli(*make_command(tmp_path, table_name, rows), *flags)
    client.open_table(table_name).put_rows(IDS[:-1], make_rows(3)[:-1])
    assert "another import has replaced" in get_error(shared_cluster, *command)
    assert read_values(client, table_name) == {2, 3}


def test_hidden_table_keeps_the_rows_of_a_finished_import(shared_cluster, client, table_name,
                                                          tmp_path):
    interrupt_batches(client, table_name, [([-1], make_rows(9, 1))])
    command = make_command(tmp_path, table_name, make_rows(1))
    kill_import(shared_cluster, client, command)
    shared_cluster.run_cli(*make_command(tmp_path, table_name, make_rows(2)))
    assert "another import has replaced" in get_error(shared_cluster, *command)
    client.import_batches(table_name, [([-1], make_rows(9, 1))])
    assert read_values(client, table_name) == {2}


@pytest.mark.parametrize("row_bytes", [16, 2**14], ids=["short", "over 16 MiB"])
def test_replaced_batches_are_recognized_after_an_equal_first_batch(client, table_name, row_bytes):
    def make_batches(value):
        rows = np.full((1500, row_bytes), value, np.int8)
        return [np.zeros_like(rows[:1]), rows]

    interrupt_batches(client, table_name, make_batches(1))
    table = client.import_batches(table_name, make_batches(2), restart=True)
    with pytest.raises(slotkv.ImportFailedError, match="another import has replaced"):
        client.import_batches(table_name, make_batches(1))
    assert (table.get_rows(IDS[1:1501])[0] == 2).all()
    client.import_batches(table_name, make_batches(3))
    assert (table.get_rows(IDS[1:1501])[0] == 3).all()


@pytest.mark.parametrize("interruption_count", [1, 3])
@pytest.mark.parametrize("restart", [False, True])
def test_repeated_batches_keep_a_successor_that_began_with_their_sent_rows(client, table, restart,
                                                                           interruption_count):
    shared_batches = [make_rows(0, 900)] * 3

    def import_batches(last_value, **options):
        client.import_batches(table.name, [*shared_batches, make_rows(last_value, 300)], **options)

    for index in range(interruption_count):
        interrupt_batches(client, table.name, shared_batches[:index + 1])
    import_batches(2, restart=restart)
    import_batches(2)
    for batches in ([*shared_batches, make_rows(1, 300)], shared_batches[:1] + [make_rows(1, 9)]):
        with pytest.raises(slotkv.ImportFailedError, match="restart=True"):
            client.import_batches(table.name, batches)
    import_batches(3, restart=True)
    with pytest.raises(slotkv.ImportFailedError, match="restart=True"):
        import_batches(1)
    assert read_values(client, table.name) == {0, 3}
    client.import_batches(table.name, [make_rows(4)])
    assert read_values(client, table.name) == {4}


def test_batches_that_have_sent_no_row_refuse_no_later_input(client, table):
    padding_batch = make_rows(0, 1)
    interrupt_batches(client, table.name, [padding_batch])
    assert not table.get_rows(0)[1]
    for value in 1, 2:
        client.import_batches(table.name, [padding_batch, make_rows(value, 2999)])
        assert read_values(client, table.name) == {0, value}


@pytest.mark.parametrize("history", ["finished", "interrupted", "replaced", "rewritten", "resumed"])
def test_only_a_known_input_needs_restart_after_a_publication(shared_cluster, client, table,
                                                              tmp_path, history):
    command = make_command(tmp_path, table.name, make_rows(1))
    if history in ("interrupted", "replaced"):
        kill_import(shared_cluster, client, command)
    elif history == "finished":
        shared_cluster.run_cli(*command)
    else:
        shared_cluster.run_cli(*command, "--new-version")
        client.publish([client.list_versions(table.name)[-1][0]])
        cursor, table = client.take_cut(), client.open_table(table.name)
    if history == "resumed":
        assert "writes nothing" in shared_cluster.run_cli(*command, "--resume").stderr
    if history == "rewritten":
        process = start_cli(shared_cluster, *command, "--max-rate=20")
        wait_until(lambda: any(len(changes.ids) for changes in table.read_changes(cursor)))
    if history == "replaced":
        shared_cluster.run_cli(*make_command(tmp_path, table.name, make_rows(2)))
    publish_version(client, table.name, 3)
    if history == "rewritten":
        finish_process(process, expected_status=1)
    client.drop_version(table)
    assert "was published since" in get_error(shared_cluster, *command)
    assert read_values(client, table.name) == {3}
    for value in (4, 5):
        shared_cluster.run_cli(*make_command(tmp_path, table.name, make_rows(value)))
        assert read_values(client, table.name) == {value}
        publish_version(client, table.name, 3)
    assert "was published since" in get_error(shared_cluster, *command)
    shared_cluster.run_cli(*command, "--restart")
    assert read_values(client, table.name) == {1}


@pytest.mark.parametrize("source", ["files", "batches"])
def test_input_of_a_dropped_table_is_written_only_to_absent_rows(shared_cluster, client, table,
                                                                 tmp_path, source):
    def run_import():
        if source == "batches":
            return client.import_batches(table.name, [make_rows(1)])
        result = shared_cluster.programs.start_process(
            "slotkv", *make_command(tmp_path, table.name, make_rows(1)), "--seed",
            shared_cluster.seed)
        errors = result.communicate()[1].decode()
        if result.returncode != 0:
            raise slotkv.ImportFailedError(errors)

    run_import()
    client.drop_table(table.name)
    run_import()
    client.drop_table(table.name)
    table = client.create_table(table.name, "float32", 4)
    table.put_rows([-1, IDS[-1]], make_rows(2, 2))
    with pytest.raises(slotkv.ImportFailedError, match="was created and written since"):
        run_import()
    table.delete_rows(IDS[-1:])
    run_import()
    assert read_values(client, table.name) == {1}


@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize("change", ["state", "expiry time"])
def test_second_import_keeps_the_rest_of_a_row_with_equal_elements(shared_cluster, client,
                                                                   table_name, change,
                                                                   is_concurrent):
    table = client.import_batches(table_name, [make_rows(1)], optimizer=slotkv.Adagrad())
    key, values = encode_row_key(table.version, 7), []

    def change_row(body=b""):
        if values:
            return True
        if change == "expiry time":
            table.put_rows([7], make_rows(1, 1), ttl=3600)
        else:
            table.apply_gradients([7], make_rows(1, 1), learning_rate=0)
        values.append(client.get(key))
        return True

    with open_batch_proxy(shared_cluster) as proxy:
        proxy.filter_write = change_row
        if not is_concurrent:
            change_row()
        with slotkv.Client(proxy.seed, password="", timeout=120) as proxied_client:
            with pytest.raises(slotkv.ImportFailedError, match="rows have changed"):
                proxied_client.import_batches(table_name, [make_rows(1)])
    assert [client.get(key)] == values
    assert (shared_cluster.connect_to_node().ttl(key) > 0) == (change == "expiry time")


def test_second_import_stops_one_that_awaits_its_first_batch(client, table):
    def generate_batches():
        client.import_batches(table.name, [make_rows(1)])
        yield make_rows(2)

    client.import_batches(table.name, [make_rows(1)])
    with pytest.raises(slotkv.ConflictError, match="another run has taken over"):
        client.import_batches(table.name, generate_batches())
    assert read_values(client, table.name) == {1}


def test_resume_finishes_the_job_of_an_interrupted_second_import(shared_cluster, client, table,
                                                                 tmp_path):
    version = client.create_version(table.name, "float32", 4)
    command = make_command(tmp_path, f"{table.name}@{version.version}", make_rows(1))
    shared_cluster.run_cli(*command)
    cursor = client.take_cut()
    kill_process_when(start_cli(shared_cluster, *command, "--max-rate=20"),
                      lambda: any(len(changes.ids) for changes in version.read_changes(cursor)))
    shared_cluster.run_cli(*command, "--resume")
    client.publish([version])


def test_repetitions_are_recognized_after_the_catalog_has_forgotten_their_jobs(cluster, tmp_path):
    def run_imports(index):
        for value in range(33):
            client.import_batches(f"other{index}", [make_rows(value, 1)])

    cluster.create()
    with connect_native_client(cluster) as client:
        client.put("key", "old")
        cluster.run_cli("dump", tmp_path / "keys.dump")
        cluster.run_cli("restore", tmp_path / "keys.dump", "--merge")
        client.put("key", "new")
        command = make_command(tmp_path, "items", make_rows(1))
        cluster.run_cli(*command)
        client.open_table("items").put_rows(IDS, make_rows(2))
        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            list(pool.map(run_imports, range(32)))
            assert "written this input completely" in get_error(cluster, *command)
            assert read_values(client, "items") == {2}
            list(pool.map(client.drop_table, client.list_tables()))
        error = get_error(cluster, "restore", tmp_path / "keys.dump", "--merge")
        assert "written this input completely" in error
        assert client.get("key") == b"new"


def test_merge_reverts_no_later_merge(cluster, tmp_path):
    cluster.create()
    with connect_native_client(cluster) as client:
        for value in ("old", "new"):
            client.put("key", value)
            cluster.run_cli("dump", tmp_path / value)
        for value in ("old", "new"):
            cluster.run_cli("restore", tmp_path / value, "--merge")
        assert "--restart" in get_error(cluster, "restore", tmp_path / "old", "--merge")
        assert client.get("key") == b"new"


def test_table_restore_is_recognized_after_the_drop_of_its_version(shared_cluster, client, table,
                                                                   tmp_path):
    command = ["restore", tmp_path / "table.dump"]
    table.put_rows(IDS, make_rows(1))
    slotkv.dump(client, command[1], tables=[table.name])
    shared_cluster.run_cli(*command)
    version = client.open_table(table.name)
    publish_version(client, table.name, 2)
    client.drop_version(version)
    assert "--restart" in get_error(shared_cluster, *command)
    assert read_values(client, table.name) == {2}


@pytest.mark.parametrize("should_drop", [False, True])
def test_batches_that_share_only_their_first_one_are_distinct_after_a_publication(client, table,
                                                                                  should_drop):
    def make_batches(value):
        return [make_rows(0, 1), make_rows(value, 2999)]

    interrupt_batches(client, table.name, make_batches(1))
    publish_version(client, table.name, 3)
    if should_drop:
        client.drop_version(table)
    client.import_batches(table.name, make_batches(2))
    with pytest.raises(slotkv.ImportFailedError, match="was published since"):
        client.import_batches(table.name, make_batches(1))
    assert read_values(client, table.name) == {0, 2}


def test_long_batches_of_a_dropped_table_need_an_empty_one(client, table_name):
    batches = [np.ones((20, 2**17), np.float64)]
    client.drop_table(client.import_batches(table_name, batches))
    table = client.create_table(table_name, "float64", 2**17)
    table.put_rows([19], batches[0][:1] + 1)
    with pytest.raises(slotkv.ImportFailedError, match="was created and written since"):
        client.import_batches(table_name, batches)
    table.delete_rows([19])
    assert (client.import_batches(table_name, batches).get_rows(IDS[:20])[0] == 1).all()


def test_long_parts_can_be_imported_again_after_a_drop(client, table_name):
    def import_part(first_id):
        batches = [np.full((5, 2**17), first_id + index, np.float64) for index in range(4)]
        return client.import_batches(table_name, batches, first_id=first_id)

    for first_id in 0, 100:
        import_part(first_id)
    client.drop_table(table_name)
    table = import_part(0)
    table.put_rows([119], np.zeros((1, 2**17)))
    with pytest.raises(slotkv.ImportFailedError, match="was created and written since"):
        import_part(100)
    table.delete_rows([119])
    rows, found = import_part(100).get_rows(IDS[100:121])
    assert found.sum() == 20
    np.testing.assert_array_equal(rows[:20, -1], 100 + IDS[:20] // 5)


def test_equal_rows_can_be_imported_after_a_rollback_between_their_versions(client, table_name):
    versions = [client.import_batches(table_name, [make_rows(1)], new_version=True)
                for _ in range(2)]
    for version in *versions, versions[0]:
        client.publish([version])
    client.import_batches(table_name, [make_rows(1)])
    versions[0].put_rows([7], make_rows(2, 1))
    with pytest.raises(slotkv.ImportFailedError, match="rows have changed"):
        client.import_batches(table_name, [make_rows(1)])
    assert read_values(client, table_name) == {1, 2}


def test_second_import_of_a_dropped_version_refuses_no_new_input(client, table):
    table.put_rows(IDS, make_rows(1))
    version = client.create_version(table.name, "float32", 4)
    for _ in range(2):
        client.import_batches(f"{table.name}@{version.version}", [make_rows(2)])
    client.drop_version(version)
    client.import_batches(table.name, [make_rows(3)])
    assert read_values(client, table.name) == {3}


def test_second_import_keeps_the_run_that_it_replaces_from_resuming(shared_cluster, client, table,
                                                                    tmp_path):
    rows = make_rows(1)
    command = make_command(tmp_path, table.name, rows)
    shared_cluster.run_cli(*command)
    rows[-1] = 2
    replaced_command, cursor = make_command(tmp_path, table.name, rows), client.take_cut()
    kill_process_when(start_cli(shared_cluster, *replaced_command, "--max-rate=20"),
                      lambda: any(len(changes.ids) for changes in table.read_changes(cursor)))
    shared_cluster.run_cli(*command)
    assert "another import has replaced" in get_error(shared_cluster, *replaced_command)
    assert read_values(client, table.name) == {1}


def test_repetition_does_not_replace_the_import_of_a_new_table(shared_cluster, client, table,
                                                               tmp_path):
    old_command = make_command(tmp_path, table.name, make_rows(1))
    command = make_command(tmp_path, table.name, make_rows(2))
    shared_cluster.run_cli(*old_command)
    client.drop_table(table)
    kill_import(shared_cluster, client, command)
    assert "--restart" in get_error(shared_cluster, *old_command)
    shared_cluster.run_cli(*command)
    assert read_values(client, table.name) == {2}


def test_paused_batches_do_not_replace_a_successor_that_skips_rows(client, table_name):
    batches = [np.ones((1, 2**17), np.float64)] * 40
    is_skipping, is_refused, futures = threading.Event(), threading.Event(), []

    def generate_resumed_batches():
        yield from batches[:18]  # The plan reads 16 MiB.
        is_skipping.set()
        wait_until(is_refused.is_set)
        yield from batches[18:]

    def generate_paused_batches():
        futures.append(pool.submit(client.import_batches, table_name, generate_resumed_batches()))
        wait_until(is_skipping.is_set)
        yield batches[0] + 1

    interrupt_batches(client, table_name, batches[:36])
    with concurrent.futures.ThreadPoolExecutor() as pool:
        try:
            with pytest.raises(slotkv.ConflictError, match="another run has taken over"):
                client.import_batches(table_name, generate_paused_batches(), restart=True)
        finally:
            is_refused.set()
    assert (futures[0].result().get_rows(IDS[:40])[0] == 1).all()


@pytest.mark.parametrize("should_drop", [False, True])
def test_interrupted_table_restore_replaces_no_table_that_was_created(shared_cluster, client, table,
                                                                      tmp_path, should_drop):
    command = ["restore", tmp_path / "table.dump"]
    table.put_rows(IDS, make_rows(1))
    slotkv.dump(client, command[1], tables=[table.name])
    client.drop_table(table)
    kill_process_when(start_cli(shared_cluster, *command, "--max-rate=100"), lambda: any(
        version.get_rows(IDS)[1].any() for version, _ in client.list_versions(table.name)))
    if should_drop:
        shared_cluster.run_cli("table", "drop", table.name, "--all-versions")
    client.create_table(table.name, "float32", 4).put_rows(IDS, make_rows(2))
    assert "published since" in get_error(shared_cluster, *command)
    assert read_values(client, table.name) == {2}


def test_late_part_of_a_table_restore_needs_a_choice_after_a_publication(shared_cluster, client,
                                                                         table, tmp_path):
    command = ["restore", tmp_path / "table.dump"]
    table.put_rows(IDS, make_rows(1))
    slotkv.dump(client, command[1], tables=[table.name])
    shared_cluster.run_cli(*command, "--part=0/2")
    publish_version(client, table.name, 2)
    assert "published since" in get_error(shared_cluster, *command, "--part=1/2")
    assert read_values(client, table.name) == {2}
    shared_cluster.run_cli(*command, "--part=1/2", "--resume")
    assert read_values(client, table.name) == {1}


@pytest.mark.parametrize("name, command_type", [
    ("import", BEGIN_JOB), ("import", FINISH_IMPORT),
    ("restore", BEGIN_JOB), ("restore", FINISH_JOB)
], ids=["import begins", "import finishes", "restore begins", "restore finishes"])
def test_last_command_of_a_killed_run_does_not_stop_its_repetition(shared_cluster, client, table,
                                                                   tmp_path, name, command_type):
    command = make_command(tmp_path, table.name, make_rows(1))
    if name == "restore":
        shared_cluster.run_cli(*command)
        command = ["restore", tmp_path / "table.dump"]
        slotkv.dump(client, command[1], tables=[table.name])
        table.put_rows(IDS, make_rows(2))
    bodies, is_delivered = [], threading.Event()

    def drop_command(body):
        if body.startswith(command_type):
            bodies.append(body)
        return not bodies

    def deliver_command(body):
        if not is_delivered.is_set():
            wait_until(lambda: send_command(shared_cluster, bodies[0]))
            is_delivered.set()
        return True

    with open_batch_proxy(shared_cluster) as proxy:
        proxy.filtered_types, proxy.filter_write = {CHANGE_CATALOG}, drop_command
        arguments = ["slotkv", *command, "--seed", proxy.seed]
        kill_process_when(shared_cluster.programs.start_process(*arguments), lambda: bodies)
    with open_batch_proxy(shared_cluster) as proxy:
        proxy.filtered_types, proxy.filter_write = {CHANGE_CATALOG}, deliver_command
        shared_cluster.programs.run_command("slotkv", *command, "--seed", proxy.seed)
    assert is_delivered.is_set()
    assert read_values(client, table.name) == {1}


def test_cancelled_import_of_a_new_table_does_not_stop_its_repetition(shared_cluster, client,
                                                                      table_name):
    bodies = []

    def swap_commands(body):
        """Holds the first BeginJob back until that of the repetition has been planned."""
        if not body.startswith(BEGIN_JOB) or len(bodies) == 2:
            return True
        if not bodies:
            bodies.append(body)
        if body == bodies[0]:
            return False
        bodies.append(body)
        wait_until(lambda: send_command(shared_cluster, bodies[0]))
        return True

    async def cancel_and_repeat_import(seed):
        async with slotkv.AsyncClient(seed, password="", timeout=120) as async_client:
            task = asyncio.ensure_future(async_client.import_batches(table_name, [make_rows(1)]))
            await asyncio.to_thread(wait_until, lambda: bodies)
            task.cancel()
            await async_client.import_batches(table_name, [make_rows(1)])

    with open_batch_proxy(shared_cluster) as proxy:
        proxy.filtered_types, proxy.filter_write = {CHANGE_CATALOG}, swap_commands
        asyncio.run(cancel_and_repeat_import(proxy.seed))
    assert len(bodies) == 2
    assert read_values(client, table_name) == {1}


def test_paused_run_does_not_replace_a_successor_that_writes(shared_cluster, client, table,
                                                             tmp_path):
    command = make_command(tmp_path, table.name, make_rows(1))
    is_delayed = threading.Event()

    def delay_command(body):
        is_delayed.set()
        wait_until(lambda: table.get_rows(0)[1])
        return True

    with open_batch_proxy(shared_cluster) as proxy:
        proxy.filter_write = delay_command
        process = shared_cluster.programs.start_process("slotkv", *command, "--seed", proxy.seed)
        wait_until(is_delayed.is_set)
        kill_import(shared_cluster, client, command)
        assert "another run has taken over" in finish_process(process, expected_status=1).stderr


@pytest.mark.parametrize("source", ["files", "batches"])
def test_input_that_repeats_many_ids_can_be_imported_twice(shared_cluster, client, table_name,
                                                           tmp_path, source):
    ids = np.tile(np.arange(230_000), 2)
    rows = np.repeat(np.int8([[1], [2]]), len(ids) // 2, axis=0)
    for _ in range(2):
        if source == "files":
            shared_cluster.run_cli(*make_command(tmp_path, table_name, rows, ids))
        else:
            client.import_batches(table_name, [(ids, rows)])
    assert (client.open_table(table_name).get_rows(ids)[0] == 2).all()


@pytest.mark.parametrize("source", ["files", "batches"])
def test_import_resumes_with_ids_on_both_sides_of_its_checkpoint(shared_cluster, client, table,
                                                                 tmp_path, source):
    ids, rows = IDS % 50, np.repeat(IDS.astype(np.float32), 4).reshape(-1, 4)
    command = make_command(tmp_path, table.name, rows, ids)
    if source == "files":
        kill_process_when(start_cli(shared_cluster, *command, "--max-rate=400"),
                          lambda: table.get_rows(0)[0][0] >= 100)
    else:
        interrupt_batches(client, table.name, [(ids[:2000], rows[:2000])])
    client.import_batches(table.name, [([-1], make_rows(9, 1))])
    if source == "files":
        assert "Resuming after" in shared_cluster.run_cli(*command).stderr
    else:
        client.import_batches(table.name, [(ids, rows)])
    np.testing.assert_array_equal(table.get_rows(ids[-50:])[0], rows[-50:])
