"""A restore that was abandoned while it was paused writes nothing more."""

import signal

from harness.bulk import (
    connect_native_client, get_write_position, pause_process_when, start_cli
)


def test_abandoned_restore_does_not_overwrite_newer_puts(cluster, other_cluster, tmp_path):
    keys = [b"key-%d" % index for index in range(2000)]
    other_cluster.create(cores=1)
    with connect_native_client(other_cluster) as client:
        client.create_table("items", "int8", 1).put_rows([1], [[1]])
        client.put_many(dict.fromkeys(keys, b"old"))
    other_cluster.run_cli("dump", tmp_path / "dump")

    cluster.create(cores=1)
    restore = pause_process_when(start_cli(cluster, "restore", tmp_path / "dump", "--max-rate=400"),
                                 lambda: get_write_position(cluster) > 0)
    cluster.run_cli("table", "drop", "items")  # The documented way to abandon a restore.
    with connect_native_client(cluster) as client:
        client.put_many(dict.fromkeys(keys, b"new"))
        restore.send_signal(signal.SIGCONT)
        restore.communicate()
        assert client.get_many(keys).count(b"old") == 0
