"""An import or restore that continues after a pause changes nothing that has replaced it."""

import numpy

from harness.bulk import (ArrayFiles, connect_native_client, continue_process,
                          pause_with_unwritten_batches)

KEYS = [b"key:%d" % index for index in range(20_000)]


def test_paused_restore_does_not_overwrite_a_merge_of_another_dump(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    with connect_native_client(cluster) as client:
        for value in (b"first", b"second"):
            client.put_many(dict.fromkeys(KEYS, value))
            cluster.run_cli("dump", tmp_path / value.decode())
        # Its writes do not time out during the pause, like those of a suspended machine.
        process = pause_with_unwritten_batches(
            cluster, "restore", "--merge", tmp_path / "first", "--timeout=3600")
        cluster.run_cli("restore", "--merge", tmp_path / "second")
        continue_process(process, expected_status=1)
        assert set(client.get_many(KEYS)) == {b"second"}


def test_paused_import_does_not_overwrite_one_with_regenerated_ids(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    ids = numpy.arange(20_000)
    files = ArrayFiles(tmp_path, "input").save_arrays(ids, ids)
    command = ["import", "--table", "items", *files.flags]
    with connect_native_client(cluster) as client:
        table = client.create_table("items", "int64", 1)
        process = pause_with_unwritten_batches(cluster, *command)
        files.save_arrays(ids[::-1], numpy.full(len(ids), -1))
        cluster.run_cli(*command)
        continue_process(process, expected_status=1)
        assert set(table.get_rows(ids)[0].flat) == {-1}
        assert list(client.scan_keys(b"slotkv:checkpoint:")) == []


def test_paused_import_leaves_no_rows_behind_a_drop(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    ids = numpy.arange(20_000)
    files = ArrayFiles(tmp_path, "input").save_arrays(ids, ids)
    process = pause_with_unwritten_batches(cluster, "import", "--table", "items", *files.flags)
    cluster.run_cli("table", "drop", "items")
    assert "was dropped" in continue_process(process, expected_status=1).stderr
    with connect_native_client(cluster) as client:
        assert [key for key in client.scan_keys() if key[0] >= 0x80] == []
