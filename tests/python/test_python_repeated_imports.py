"""Imports whose input, or whose IDs, an earlier import has written."""

import numpy as np
import pytest

import slotkv
from harness.batch_proxy import open_batch_proxy
from harness.bulk import ArrayFiles, get_error, kill_process_when, start_cli
from harness.catalog import encode_row_key
from harness.programs import finish_process

IDS = np.arange(3000)


def make_rows(value, row_count=len(IDS)):
    return np.full((row_count, 4), value, np.float32)


def read_values(table):
    return set(table.get_rows(IDS)[0].flat)


def make_import_command(directory, table, rows, ids=IDS, name="input"):
    files = ArrayFiles(directory, name).save_arrays(ids, rows)
    return ["import", "--table", table.name, *files.flags]


@pytest.mark.parametrize("source", ["files", "batches"])
def test_repetition_keeps_a_write_that_follows_its_comparison(shared_cluster, table, tmp_path,
                                                              source):
    command = make_import_command(tmp_path, table, make_rows(1))

    def write_last_row(body):
        if not written_ids:
            written_ids.append(IDS[-1])
            table.put_rows(IDS[-1:], make_rows(2, 1))
        return True

    written_ids = []
    with open_batch_proxy(shared_cluster) as proxy:
        if source == "files":
            shared_cluster.run_cli(*command)
            proxy.filter_write = write_last_row
            process = shared_cluster.programs.start_process("slotkv", *command, "--seed",
                                                            proxy.seed)
            assert "rows have changed" in finish_process(process, expected_status=1).stderr
        else:
            with slotkv.Client(proxy.seed, password="", timeout=120) as proxied_client:
                proxied_client.import_batches(table.name, [make_rows(1)])
                proxy.filter_write = write_last_row
                with pytest.raises(slotkv.ImportFailedError, match="rows have changed"):
                    proxied_client.import_batches(table.name, [make_rows(1)])
    assert written_ids
    assert read_values(table) == {1, 2}


def test_second_import_writes_unchanged_rows(client, table_name):
    table = client.import_batches(table_name, [make_rows(1)])
    cursor = client.take_cut()
    client.import_batches(table_name, [make_rows(1)])
    changed_ids = [row_id for changes in table.read_changes(cursor) for row_id in changes.ids]
    assert sorted(changed_ids) == list(IDS)


@pytest.mark.parametrize("ttl", [600, 7200])
def test_second_import_keeps_the_time_to_live_of_a_writer(shared_cluster, client, table_name, ttl):
    table = client.import_batches(table_name, [make_rows(1)], ttl=3600)
    table.put_rows([7], make_rows(1, 1), ttl=ttl)
    node, key = shared_cluster.connect_to_node(), encode_row_key(table.version, 7)
    with pytest.raises(slotkv.ImportFailedError, match="another time to live"):
        client.import_batches(table_name, [make_rows(1)])
    client.import_batches(table_name, [make_rows(1)], resume=True)
    assert ttl - 600 < node.ttl(key) <= ttl
    client.import_batches(table_name, [make_rows(1)], restart=True)
    assert 3000 < node.ttl(key) <= 3600
    assert read_values(client.import_batches(table_name, [make_rows(2)])) == {2}


def test_second_import_writes_rows_of_the_maximum_size(client, table_name):
    rows = np.ones((2, 2**17), np.float64)
    for _ in range(2):
        table = client.import_batches(table_name, [rows])
    np.testing.assert_array_equal(table.get_rows(IDS[:2])[0], rows)


def test_repetition_needs_a_choice_after_an_import_of_the_same_ids(shared_cluster, client, table,
                                                                   tmp_path):
    command = make_import_command(tmp_path, table, make_rows(1))
    kill_process_when(start_cli(shared_cluster, *command, "--max-rate=100"),
                      lambda: table.get_rows(IDS[:1])[1].all())
    for value in (2, 3):
        shared_cluster.run_cli(*make_import_command(tmp_path, table, make_rows(value), name="new"))
    copy_command = make_import_command(tmp_path, table, make_rows(1), name="copy")
    for arguments in (command, copy_command, [*command, "--resume"]):
        assert "another import" in get_error(shared_cluster, *arguments)
    assert read_values(table) == {3}
    shared_cluster.run_cli(*command, "--restart")
    assert read_values(table) == {1}
    assert not list(client.scan(b"slotkv:checkpoint:job:%d:" % table.version))


def test_input_with_repeated_ids_can_be_imported_twice(shared_cluster, client, table, tmp_path):
    ids = np.concatenate([IDS[:1], IDS, IDS[:10]])
    rows = np.arange(4 * len(ids), dtype=np.float32).reshape(-1, 4)
    command = make_import_command(tmp_path, table, rows, ids)
    batches = [(ids[:2000], rows[:2000]), (ids[2000:], rows[2000:])]
    for _ in range(2):
        shared_cluster.run_cli(*command)
        client.import_batches(table.name, batches)
    np.testing.assert_array_equal(table.get_rows(IDS[:10])[0], rows[-10:])
    table.put_rows(IDS[:1], rows[:1])
    assert "rows have changed" in get_error(shared_cluster, *command)


def test_batches_with_a_repeated_id_resume_beside_another_part(client, table_name):
    # The resumption compares at most 1 MiB of rows at a time.
    ids = np.arange(100)
    ids[20] = 0
    rows = np.repeat(np.arange(100, dtype=np.float32), 2**14).reshape(100, -1)

    def generate_batches():
        yield ids, rows
        raise ConnectionError

    with pytest.raises(ConnectionError):
        client.import_batches(table_name, generate_batches(), max_rate=200)
    client.import_batches(table_name, [rows[:1]], first_id=1000)
    table = client.import_batches(table_name, [(ids, rows)])
    np.testing.assert_array_equal(table.get_rows(ids[1:])[0], rows[1:])


def test_long_finished_batches_resume_without_a_write(client, table_name):
    rows = np.ones((20, 2**17), np.float64)
    table = client.import_batches(table_name, [rows])
    cursor = client.take_cut()
    client.import_batches(table_name, iter([rows[:18], rows[18:]]), resume=True)
    assert not any(len(changes.ids) for changes in table.read_changes(cursor))
    with pytest.raises(slotkv.ImportFailedError, match="restart=True"):
        client.import_batches(table_name, [rows, rows[:1]], resume=True)
