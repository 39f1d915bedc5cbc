"""A restore waits out the writes of a paused restore of another dump, which takes 35 s."""

from harness.bulk import connect_native_client, continue_process, pause_with_unwritten_batches

KEYS = [b"key:%d" % index for index in range(20_000)]


def test_paused_restore_does_not_overwrite_a_merge_of_another_dump(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    with connect_native_client(cluster) as client:
        for value in (b"first", b"second"):
            client.put_many(dict.fromkeys(KEYS, value))
            cluster.run_cli("dump", tmp_path / value.decode())
        process = pause_with_unwritten_batches(
            cluster, "restore", "--merge", tmp_path / "first", "--timeout=30")
        cluster.run_cli("restore", "--merge", tmp_path / "second")
        continue_process(process, expected_status=1)
        assert set(client.get_many(KEYS)) == {b"second"}
