"""slotkv.dump(), slotkv.start_dump() and slotkv.restore()."""

import asyncio
import signal

import numpy as np
import pytest
import slotkv
from harness.programs import finish_process, wait_until

IDS = np.arange(500)


def take_step(table, step):
    gradients = np.random.default_rng(step).normal(size=(len(IDS), 4)).astype("float32")
    table.apply_gradients(IDS, gradients, learning_rate=0.1)


def read_stored_rows(client, table):
    """Returns each row with its optimizer state, by its key without the table ID."""
    prefix = bytes(0x80 | table.version >> shift & 0x7F for shift in range(35, -1, -7))
    return {key[len(prefix):]: value for key, value in client.scan(prefix=prefix)}, prefix


def test_checkpoints_have_the_rows_and_optimizer_state_of_their_steps(client, table_name, tmp_path):
    table = client.create_table(table_name, "float32", 4, optimizer=slotkv.Adagrad(), ttl=86400)
    paths, expected_contents = [tmp_path / "full", tmp_path / "increment"], []
    for path, options in zip(paths, [{"tables": [table_name]}, {"since": paths[0]}]):
        with slotkv.start_dump(client, path, **options) as checkpoint:
            take_step(table, 0)
            wait_until(checkpoint.is_ready)
            take_step(table, 1)
            checkpoint.take_cut()
            expected_contents.append(read_stored_rows(client, table)[0])
            take_step(table, 2)
        assert checkpoint.wait().byte_count == path.stat().st_size
    for count, restart in ((2, False), (1, False), (1, True)):
        assert slotkv.restore(client, *paths[:count], restart=restart) == (len(IDS), True)
        table = client.open_table(table_name)
        contents, prefix = read_stored_rows(client, table)
        assert contents == expected_contents[count - 1]
        assert {len(value) for value in contents.values()} == {32}
        assert client.get_with_expiry(prefix + min(contents))[1] is not None
        take_step(table, 3)


def test_other_parts_follow_the_cut_of_part_zero(shared_cluster, client, table, tmp_path):
    path, rows = tmp_path / "dump", np.ones((len(IDS), 4), "float32")
    table.put_rows(IDS, rows)

    async def run_other_part():
        async with slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120) as other:
            await asyncio.to_thread(slotkv.dump, other, path, tables=[table.name], part=(1, 2))

    def run_first_part():
        with slotkv.start_dump(client, path, tables=[table.name], part_count=2) as checkpoint:
            checkpoint.take_cut()
            table.put_rows(IDS, rows + 1)

    async def run_both_parts():
        await asyncio.gather(run_other_part(), asyncio.to_thread(run_first_part))

    asyncio.run(run_both_parts())
    results = [slotkv.restore(client, path, part=(index, 3)) for index in range(3)]
    assert [result.is_complete for result in results] == [False, False, True]
    assert np.array_equal(client.open_table(table.name).get_rows(IDS)[0], rows)


def test_increment_follows_a_version_with_wider_ids(client, table, tmp_path):
    paths, rows = [tmp_path / "full", tmp_path / "increment"], np.ones((len(IDS), 4), "float32")
    wide_ids = np.frombuffer(np.random.default_rng(0).bytes(16 * len(IDS)), "V16")
    table.put_rows(IDS, rows)
    slotkv.dump(client, paths[0], tables=[table.name])
    version = client.import_batches(table.name, [(wide_ids, rows + 1)], new_version=True)
    client.publish([version])
    assert slotkv.dump(client, paths[1], since=paths[0]).new_base_count == 16384
    assert slotkv.restore(client, *paths) == (len(IDS), True)
    restored_table = client.open_table(table.name)
    assert restored_table.version > version.version
    assert np.array_equal(restored_table.get_rows(wide_ids)[0], rows + 1)


def test_dump_without_a_cut_is_cancelled(client, table, tmp_path):
    with slotkv.start_dump(client, tmp_path / "dump", tables=[table.name]) as checkpoint:
        pass
    with pytest.raises(slotkv.Error):
        checkpoint.wait()
    assert not (tmp_path / "dump").exists()


def test_signal_interrupts_a_dump(table, tmp_path, start_script):
    table.put_rows(IDS, np.ones((len(IDS), 4), "float32"))
    process = start_script(f"""
        import signal
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job ignores it.
        try:
            client = slotkv.Client(seed, password="", timeout=120)
            slotkv.dump(client, {str(tmp_path / "dump")!r}, max_rate=1)
        except KeyboardInterrupt:
            print("interrupted")
    """)
    wait_until((tmp_path / "dump.partial").exists)
    process.send_signal(signal.SIGINT)
    assert finish_process(process).stdout == b"interrupted\n"


def test_invalid_arguments_are_refused(client, tmp_path):
    path = tmp_path / "dump"
    for options, error_type in [({"tables": "items"}, TypeError), ({"tables": []}, ValueError),
                                ({"part": (2, 2)}, ValueError), ({"max_rate": 0}, ValueError),
                                ({"part": (0, 513)}, slotkv.BackupFailedError)]:
        for function in (slotkv.dump, slotkv.restore):
            with pytest.raises(error_type):
                function(client, path, **options)
    path.write_bytes(b"other")
    with pytest.raises(slotkv.BackupFailedError, match="pass overwrite=True"):
        slotkv.start_dump(client, path).take_cut()
    with pytest.raises(slotkv.BackupFailedError, match="is not a slotkv dump"):
        slotkv.restore(client, path)
