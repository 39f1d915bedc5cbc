"""An import or restore that continues after a pause changes nothing that has replaced it."""

import json
import re
import signal
import struct
import threading

import numpy
import pytest
import redis.crc

from harness.batch_proxy import open_batch_proxy
from harness.bulk import (ArrayFiles, connect_native_client, continue_process, get_error,
                          get_write_position, kill_process_when, pause_with_dropped_write,
                          pause_with_unwritten_batches, start_cli, start_through_proxy)
from harness.catalog import RowStatus, send_to_leaders
from harness.programs import finish_process, wait_until
from harness.wire import FrameType, fetch_replicas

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
        files.save_arrays(ids, ids)
        assert "another import" in get_error(cluster, *command)
        cluster.run_cli(*command, "--restart")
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


@pytest.mark.parametrize("flag", ["--restart", "--overwrite"])
def test_late_first_attempt_is_rejected_once_writes_of_its_age_are_forgotten(
        cluster, tmp_path, flag):
    cluster.create(cores=1)
    cluster.wait_until_settled()
    keys = [b"{tag}%d" % index for index in range(2000)]
    command = ["restore", tmp_path / "all.dump"]
    with connect_native_client(cluster) as client:
        client.put_many(dict.fromkeys(keys, b"old"))
        cluster.run_cli("dump", tmp_path / "all.dump")
        client.delete_many(keys)
        kill_process_when(start_cli(cluster, *command, "--max-rate=50"),
                          lambda: get_write_position(cluster) > 0)
        [(_, checkpoint)] = client.scan(b"slotkv:checkpoint:")
        for _ in range(4):  # A node of 128 MiB remembers 140,000 IDs.
            client.delete_many([b"{tag}absent%d" % index for index in range(50_000)])
    cluster.run_cli(*command, flag)
    # What the first run would send if it had only been paused. Its zero nonce passes every check
    # of the deduplication.
    flags = json.loads(checkpoint)["token"] << 16
    item = struct.pack("<QQQBBHI", 0, 0, flags, 1, 0, len(keys[0]), 4) + keys[0] + b"late"
    assert send_to_leaders(cluster, FrameType.WRITE, {keys[0]: item}) == {RowStatus.TOKEN_REVOKED}


@pytest.mark.parametrize("flag", ["--restart", "--overwrite"])
def test_late_retry_is_discarded_by_a_leader_that_has_forgotten_less(cluster, tmp_path, flag):
    cluster.create(nodes=4, cores=1)
    cluster.wait_until_settled()
    with cluster.open_socket() as connection:
        replicas = fetch_replicas(connection)
    slot = redis.crc.key_slot(b"tag")
    leader, follower, _ = replicas[slot]
    filler_tag = next(tag for tag in KEYS
                      if leader in (nodes := replicas[redis.crc.key_slot(tag)])
                      and follower not in nodes)
    keys = [b"{tag}%d" % index for index in range(5000)]
    command = ["restore", tmp_path / "all.dump"]
    with connect_native_client(cluster) as client, open_batch_proxy(cluster, 4) as proxy:
        client.put_many(dict.fromkeys(keys, b"old"))
        cluster.run_cli("dump", tmp_path / "all.dump")
        client.delete_many(keys)
        process = pause_with_dropped_write(cluster, proxy, b"{tag}", *command)
        client.delete(b"{tag}absent")
        for _ in range(4):  # A node of 128 MiB remembers 140,000 IDs.
            client.delete_many([b"{%s}%d" % (filler_tag, index) for index in range(50_000)])
        cluster.run_cli(*command, flag)
        client.put_many(dict.fromkeys(keys, b"new"))
        cluster.run_cli("cluster", "move-slots", "--slots", slot, "--to", follower)
        continue_process(process, expected_status=1)
        assert set(client.get_many(keys)) == {b"new"}


def test_rewritten_item_is_not_taken_for_done_after_a_kill(cluster, tmp_path):
    cluster.create(cores=1)
    cluster.wait_until_settled()
    keys = [b"{tag}%d" % index for index in range(5000)]
    command = ["restore", tmp_path / "all.dump", "--overwrite"]
    with connect_native_client(cluster) as client, open_batch_proxy(cluster) as proxy:
        client.put_many(dict.fromkeys(keys, b"old"))
        cluster.run_cli("dump", tmp_path / "all.dump")
        client.delete_many(keys)
        pause_with_dropped_write(cluster, proxy, b"{tag}", *command).kill()
        for _ in range(4):  # A node of 128 MiB remembers 140,000 IDs.
            client.delete_many([b"{tag}absent%d" % index for index in range(50_000)])
        is_marked_unlogged = threading.Event()

        def kill_before_rewrite(body):
            if re.search(rb'"unlogged_position":[1-9]', body):
                is_marked_unlogged.set()
            elif is_marked_unlogged.is_set():
                process.kill()
                return False
            return True

        proxy.filter_write = kill_before_rewrite
        process = cluster.programs.start_process("slotkv", *command, "--seed", proxy.seed)
        finish_process(process, expected_status=-signal.SIGKILL)
        cluster.run_cli(*command)
        assert set(client.get_many(keys)) == {b"old"}


@pytest.mark.parametrize("name", ["import", "restore"])
def test_takeover_succeeds_after_a_late_save_of_the_replaced_run(cluster, tmp_path, name):
    cluster.create()
    cluster.wait_until_settled()
    ids = numpy.arange(20_000)
    with connect_native_client(cluster) as client, open_batch_proxy(cluster) as proxy:
        if name == "import":
            client.create_table("items", "int64", 1)
            files = ArrayFiles(tmp_path, "input").save_arrays(ids, ids)
            command = ["import", "--table", "items", *files.flags]
        else:
            client.put_many(dict.fromkeys(KEYS, b"old"))
            cluster.run_cli("dump", tmp_path / "all.dump")
            client.delete_many(KEYS)
            command = ["restore", tmp_path / "all.dump"]
        process = start_through_proxy(cluster, proxy, *command)
        (key,) = client.scan_keys(b"slotkv:checkpoint:")
        is_save_delayed, is_takeover_sent = threading.Event(), threading.Event()

        def delay_save(body):
            if key in body and not is_save_delayed.is_set():
                process.send_signal(signal.SIGSTOP)
                is_save_delayed.set()
                wait_until(is_takeover_sent.is_set)
            return True

        def commit_save_before_takeover(body):
            if not is_takeover_sent.is_set():
                value = client.get(key)
                is_takeover_sent.set()
                wait_until(lambda: client.get(key) != value)
            return True

        proxy.filter_write = delay_save
        wait_until(is_save_delayed.is_set)
        with open_batch_proxy(cluster) as other_proxy:
            other_proxy.filter_write = commit_save_before_takeover
            cluster.programs.run_command("slotkv", *command, "--seed", other_proxy.seed)
        assert "another run has taken over" in continue_process(process, expected_status=1).stderr
        if name == "import":
            numpy.testing.assert_array_equal(client.open_table("items").get_rows(ids)[0][:, 0], ids)
        else:
            assert set(client.get_many(KEYS)) == {b"old"}


@pytest.mark.parametrize("name", ["import", "restore"])
def test_run_that_is_killed_after_publishing_its_table_writes_nothing_again(cluster, tmp_path,
                                                                            name):
    cluster.create()
    files = ArrayFiles(tmp_path, "input").save_arrays([1], [1])
    command = ["import", "--table", "items", *files.flags]
    if name == "restore":
        cluster.run_cli(*command)
        cluster.run_cli("dump", tmp_path / "all.dump")
        cluster.run_cli("table", "drop", "items")
        command = ["restore", tmp_path / "all.dump"]
    with connect_native_client(cluster) as client, open_batch_proxy(cluster) as proxy:
        proxy.filter_write = lambda body: not client.list_tables()
        kill_process_when(cluster.programs.start_process("slotkv", *command, "--seed", proxy.seed),
                          client.list_tables)
        table = client.open_table("items")
        table.put_rows([1], [[2]])
        assert "Resuming after" in cluster.run_cli(*command).stderr
        assert table.get_rows(1)[0] == 2
        assert list(client.scan_keys(b"slotkv:checkpoint:")) == []
