"""A write whose outcome the cluster can determine does not end with an unknown outcome."""

import time

import pytest

from experiment import SMALL_NODES
from harness.bench import Bench, read_report
from harness.programs import KIB, wait_until
from harness.wire import SLOT_COUNT, KeyStatus, encode_command, encode_put_frame, read_results

HOLD_TIMEOUT_SECONDS = 3


def wait_for_failover(experiment, observer):
    wait_until(lambda: experiment.get_status(observer)["slots"]["degraded"] == SLOT_COUNT)


@pytest.mark.parametrize("is_appended", [False, True], ids=["sent_to_paused_leader", "appended"])
@pytest.mark.parametrize("topology", ["single", "leaders"])
def test_replaced_leader_reports_the_outcome_of_each_write(experiment, is_appended, topology):
    cluster = experiment.cluster
    experiment.start_small_cluster(3, "spin-interval=0", f"resp-topology={topology}")
    keys = cluster.list_keys_of_leader(0, 200)
    commands = b"".join(encode_command(b"SET", key, b"value") for key in keys)
    leader = cluster.connect_to_node(0)
    with cluster.open_socket(0) as connection:
        process, = cluster.get_processes(0)
        if is_appended:
            with experiment.pause_processes(1, 2):
                connection.sendall(commands)
                wait_until(lambda: leader.info()["total_writes"] >= len(keys))
                process.suspend()
        with experiment.pause_processes(0):
            wait_for_failover(experiment, 1)
            if is_appended:
                time.sleep(HOLD_TIMEOUT_SECONDS)
            else:
                connection.sendall(commands)
        reader = connection.makefile("rb")
        replies = [reader.readline().split()[0] for _ in keys]

    assert set(replies) <= ({b"+OK"} if topology == "single" else {b"+OK", b"-MOVED", b"-TRYAGAIN"})
    experiment.wait_until_settled()
    client = cluster.connect_to_cluster()
    assert [client.get(key) is not None for key in keys] == [reply == b"+OK" for reply in replies]


def count_write_errors_of_failover(experiment, bench):
    """Pauses node 2 while native writes are outstanding, so that the client has to retry them."""
    client = experiment.cluster.connect_to_node(2)
    write_count = client.info()["total_writes"]
    process = bench.start_command("run", "--allow-errors", duration_seconds=3, lookups_per_update=0)
    wait_until(lambda: client.info()["total_writes"] > write_count)
    with experiment.pause_processes(2):
        wait_for_failover(experiment, 0)
    return read_report(process)["updates"]["errors"]


def test_full_cluster_gives_no_unknown_outcome(experiment):
    experiment.start_cluster(3, ("spin-interval=0",), cores=1, **SMALL_NODES)
    bench = Bench(experiment.cluster, "ranking_memory", key_count=12_000, zipf_exponent=0,
                  value_min_bytes=16 * KIB, value_max_bytes=16 * KIB)
    assert list(bench.run_command("load", "--allow-errors")["updates"]["errors"]) == ["disk_full"]
    assert list(count_write_errors_of_failover(experiment, bench)) == ["disk_full"]


def test_timestamps_of_a_corrected_clock_give_no_unknown_outcome(experiment):
    cluster = experiment.cluster
    experiment.start_small_cluster(3, "spin-interval=0")
    # These are the requests of a client whose node's clock advances to 2.5 hours ahead. Only
    # retries are accepted that far ahead.
    pairs = [(key, b"value") for key in cluster.list_keys_of_leader(0, 64)]
    with cluster.open_socket(0) as connection:
        reader = connection.makefile("rb")
        for lead_minutes in (50, 100, 150):
            frame = encode_put_frame(pairs, clock_lead_ms=lead_minutes * 60_000, is_retry=True)
            connection.sendall(frame)
            assert {status for status, _ in read_results(reader, len(pairs))} == {KeyStatus.OK}
    # Once they have left the replay window, a restart applies their timestamp to every slot.
    bench = Bench(cluster, "ranking_memory", key_count=60_000, zipf_exponent=0)
    bench.run_command("load")
    for node in (0, 1):
        cluster.kill_processes(node)
        experiment.start_node(node)
        experiment.wait_until_settled()
    assert count_write_errors_of_failover(experiment, bench) == {}
