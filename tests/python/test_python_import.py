"""Client.import_batches(), and bfloat16 without PyTorch."""

import asyncio
import itertools

import numpy as np
import pytest

import slotkv
from harness.bulk import ArrayFiles, export_table, kill_process_when, make_rows, start_cli

ROWS = make_rows(3000, 4)
IDS = np.arange(len(ROWS))
MAX_RATE = 10_000  # Keeps the batches small, so that an interrupted import has written some.


def split_rows(rows, batch_size=70):
    buffer = np.empty_like(rows[:batch_size])
    for start in range(0, len(rows), batch_size):
        batch = rows[start:start + batch_size]
        buffer[:len(batch)] = batch
        yield buffer[:len(batch)]


def interrupt_import(client, name, **options):
    def generate_batches():
        yield from split_rows(ROWS[:2000])
        raise RuntimeError("the source has failed")

    with pytest.raises(RuntimeError, match="the source has failed"):
        client.import_batches(name, generate_batches(), max_rate=MAX_RATE, **options)


def assert_rows(table, expected_rows):
    rows, found = table.get_rows(np.arange(len(ROWS) + 10))
    assert found.sum() == len(expected_rows)
    assert rows[:len(expected_rows)].tobytes() == expected_rows.tobytes()


def test_new_table_is_hidden_until_the_import_is_resumed(client, table_name, caplog):
    interrupt_import(client, table_name)
    client.import_batches(table_name, [ROWS[:5]], first_id=len(ROWS))
    assert "stays hidden until the import with the first ID 0" in caplog.text
    with pytest.raises(slotkv.TableNotFoundError):
        client.open_table(table_name)
    client.import_batches(table_name, split_rows(ROWS, 999))
    assert "Resuming after" in caplog.text
    assert_rows(client.open_table(table_name), np.concatenate([ROWS, ROWS[:5]]))


def test_resumed_import_keeps_a_newer_write(client, table):
    interrupt_import(client, table.name)
    expected_rows = ROWS.copy()
    is_written = table.get_rows(IDS)[1]
    assert is_written.any()
    expected_rows[is_written] = -1
    table.put_rows(IDS[is_written], expected_rows[is_written])
    assert_rows(client.import_batches(table.name, [(IDS, ROWS)]), expected_rows)


@pytest.mark.parametrize("rows", [ROWS + 1, ROWS[:5]])
def test_other_batches_do_not_resume_an_import(client, table_name, rows):
    interrupt_import(client, table_name)
    with pytest.raises(slotkv.ImportFailedError, match="batches differ.*restart=True"):
        client.import_batches(table_name, [rows])
    assert_rows(client.import_batches(table_name, [ROWS + 2], restart=True), ROWS + 2)


def test_new_version_has_no_row_of_another_input(client, table_name):
    client.create_table(table_name, "float32", 4, optimizer=slotkv.Adagrad())
    interrupt_import(client, table_name, new_version=True)
    [_, (unfinished, state)] = client.list_versions(table_name)
    assert state == "importing"
    with pytest.raises(slotkv.ConflictError, match="unfinished import"):
        client.publish([unfinished])

    other = client.import_batches(table_name, [ROWS[:5] + 1], new_version=True)
    assert_rows(other, ROWS[:5] + 1)
    resumed = client.import_batches(table_name, [ROWS], new_version=True)
    assert (resumed.version, resumed.optimizer) == (unfinished.version, slotkv.Adagrad())
    client.publish([resumed])
    assert_rows(client.open_table(table_name), ROWS)


def test_wrapped_iterator_is_not_read_again(client, table_name):
    class Wrapper:
        batches = split_rows(ROWS + 1)

        def __iter__(self):
            return self.batches

    interrupt_import(client, table_name, new_version=True)
    with pytest.raises(slotkv.ImportFailedError, match="batches differ"):
        client.import_batches(table_name, Wrapper(), new_version=True)


def test_hidden_rows_that_expire_are_written_again(shared_cluster, client, table_name, tmp_path):
    interrupt_import(client, table_name, ttl=3600)
    with pytest.raises(slotkv.ImportFailedError, match="may have expired"):
        client.import_batches(table_name, [ROWS])
    assert_rows(client.import_batches(table_name, [ROWS], restart=True), ROWS)

    def has_written_rows():
        version, state = client.list_versions(table_name)[-1]
        return state == "importing" and version.get_rows(50)[1]

    flags = ArrayFiles(tmp_path, "input").save_arrays(IDS, ROWS).flags
    command = ["import", "--table", table_name, "--new-version", *flags]
    kill_process_when(start_cli(shared_cluster, *command, "--max-rate=100"), has_written_rows)
    version, _ = client.list_versions(table_name)[-1]
    version.delete_rows(IDS)  # As their expiry would.
    shared_cluster.run_cli(*command)
    assert_rows(version, ROWS)


def test_last_row_of_an_id_wins(client, table_name):
    batches = [(IDS, ROWS + 1), (IDS[:0], ROWS[:0]), (IDS[::-1], ROWS[::-1].astype(">f4"))]
    assert_rows(client.import_batches(table_name, batches), ROWS)


@pytest.mark.parametrize("batches, error_class, message", [
    ([], ValueError, "is empty"),
    (ROWS, TypeError, "iterable of batches"),
    ([([1], [[1.0]])], TypeError, "array or a tensor"),
    ([ROWS[0]], ValueError, r"batches\[0\].*shape"),
    ([ROWS[:, :0]], ValueError, "dimension is 0"),
    ([ROWS > 0], ValueError, "dtype"),
    ([(IDS[:5], ROWS)], slotkv.SchemaMismatchError, "shape"),
    ([(IDS / 2, ROWS)], TypeError, "integer"),
    ([ROWS, ROWS.astype("float64")], slotkv.SchemaMismatchError, r"batches\[1\].*float64"),
])
def test_invalid_batches_publish_no_table(client, table_name, batches, error_class, message):
    with pytest.raises(error_class, match=message):
        client.import_batches(table_name, batches)
    with pytest.raises(slotkv.TableNotFoundError):
        client.open_table(table_name)


def test_npz_files(client, table_name, tmp_path):
    paths = [tmp_path / "first.npz", tmp_path / "second.npz"]
    np.savez(paths[0], weight=ROWS[:1000])
    np.savez_compressed(paths[1], weight=ROWS[1000:])
    with pytest.raises(ValueError, match="has no 'ids'; it has .'weight'"):
        client.import_batches(table_name, slotkv.read_npz(paths, "weight", "ids"))
    assert_rows(client.import_batches(table_name, slotkv.read_npz(paths, "weight")), ROWS)


def test_cancelled_async_import_stops(shared_cluster, client, table_name):
    async def import_rows():
        async with slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120) as client:
            await client.import_batches(table_name, [ROWS])
            call = client.import_batches("endless", itertools.repeat((IDS, ROWS)))
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(call, 0.2)
            await asyncio.get_running_loop().shutdown_default_executor()

    asyncio.run(import_rows())
    assert_rows(client.open_table(table_name), ROWS)


def test_bfloat16_rows_pass_through_npy_files(shared_cluster, client, table_name, tmp_path):
    rows = slotkv.convert_to_bfloat16(ROWS)
    np.testing.assert_allclose(slotkv.convert_to_float32(rows), ROWS, rtol=2**-8)
    table = client.import_batches(table_name, [rows])
    assert table.dtype == slotkv.BFLOAT16
    for invalid_rows in (ROWS, ROWS.astype("uint16"), ROWS.tolist()):
        with pytest.raises(slotkv.SchemaMismatchError, match="convert_to_bfloat16"):
            table.put_rows(IDS, invalid_rows)
    files = export_table(shared_cluster, tmp_path, table_name)
    files.assert_contents(IDS, rows)
    files.save_arrays(IDS, rows)
    shared_cluster.run_cli("import", "--table", "bfloat16_copy", "--rows", files.rows)
    assert_rows(client.open_table("bfloat16_copy", "bfloat16"), rows)
