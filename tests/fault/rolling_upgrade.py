"""Upgrades a loaded cluster from the programs of --released-bin-directory, one node at a time."""

import time

import numpy
import pytest
import redis

import faults
from harness.batch_proxy import open_batch_proxy
from harness.bulk import (ArrayFiles, connect_native_client, continue_process, export_table,
                          get_error, get_write_position, kill_process_when,
                          pause_with_dropped_write)
from harness.programs import wait_until
from test_paused_clock import read_unless_refused
from test_wall_clock import (
    TIME_TO_LIVE_SECONDS,
    build_clock_library,
    execute_until_accepted,
    restart_with_clock_offset,
)

SECRETS = {"SLOTKV_PASSWORD": "password of the test", "SLOTKV_PEER_SECRET": "secret of the peers"}


def test_rolling_upgrade(pytestconfig, experiment):
    environment = experiment.cluster.programs.environment
    current_path = environment["PATH"]
    released_path = f"{pytestconfig.getoption('--released-bin-directory')}:{current_path}"
    environment["PATH"] = released_path
    experiment.start_small_cluster(4)
    experiment.load_rows(key_count=20_000, delete_share=0.1, rate=50_000)
    experiment.start_load()

    # Nodes of both releases fail over to each other and catch up from each other.
    for node, path in [(0, current_path), (1, released_path), (2, current_path),
                       (3, released_path)]:
        environment["PATH"] = path
        experiment.cluster.kill_processes(node)
        experiment.start_node(node)
        experiment.wait_until_settled()

    environment["PATH"] = current_path
    experiment.run_fault(faults.restart_nodes_in_turn)
    experiment.run_fault(faults.kill_node)
    experiment.stop_load_and_check()


def start_released_cluster(pytestconfig, cluster, **settings):
    """Later starts of a node upgrade it."""
    environment = cluster.programs.environment
    current_path = environment["PATH"]
    environment["PATH"] = f"{pytestconfig.getoption('--released-bin-directory')}:{current_path}"
    cluster.create(**settings)
    environment["PATH"] = current_path
    if settings.get("tls"):
        environment["SLOTKV_TLS_CA_FILE"] = str(cluster.directory / "tls" / "ca.pem")
    cluster.wait_until_settled()


@pytest.mark.parametrize("offset_seconds, is_secured", [(7200, False), (-7200, True)])
def test_first_upgraded_node_does_not_trust_a_wrong_clock(
    pytestconfig, cluster, tmp_path, offset_seconds, is_secured
):
    if is_secured:
        cluster.programs.environment |= SECRETS
    start_released_cluster(pytestconfig, cluster, **({"tls": True} if is_secured else {}))
    options = cluster.get_client_options()
    old_key, new_key = cluster.list_keys_of_leader(0, 2, **options)
    assert cluster.connect_to_node(0, **options).set(old_key, "value", ex=TIME_TO_LIVE_SECONDS)

    restart_with_clock_offset(cluster, 0, offset_seconds, tmp_path)
    client = cluster.connect_to_cluster(**options)
    execute_until_accepted(client, "SET", new_key, "value", "EX", TIME_TO_LIVE_SECONDS)
    expiry_times = [execute_until_accepted(client, "EXPIRETIME", key) for key in (old_key, new_key)]
    assert 0 <= expiry_times[1] - expiry_times[0] < TIME_TO_LIVE_SECONDS
    assert execute_until_accepted(client, "GET", old_key) == b"value"
    wait_until(lambda: cluster.connect_to_node(0, **options).info()["has_wrong_clock"] == 1)


def upgrade_node_whose_probes_are_refused(cluster, **options):
    """Returns a client of node 0, once that has compared its clock with etcd's."""
    cluster.kill_processes(0)
    cluster.programs.environment["SLOTKV_PASSWORD"] = "password that only node 0 accepts"
    cluster.run_local("start-node", "--node", 0, **options)
    wait_until(lambda: "client port" in "".join(cluster.read_node_logs().values()))
    cluster.wait_until_settled()
    return cluster.connect_to_node(0, **cluster.get_client_options())


def test_first_upgraded_node_expires_keys_if_it_cannot_read_other_clocks(pytestconfig, cluster):
    cluster.programs.environment |= SECRETS
    start_released_cluster(pytestconfig, cluster)
    key = cluster.list_keys_of_leader(0, 1, **cluster.get_client_options())[0]
    client = upgrade_node_whose_probes_are_refused(cluster)
    wait_until(lambda: "used in place of theirs" in "".join(cluster.read_node_logs().values()))

    def try_write():
        try:
            return client.set(key, "value", px=1)
        except redis.ResponseError as error:
            # The log line precedes the heartbeats that make the node's time count.
            assert str(error).startswith("TRYAGAIN")
            time.sleep(1)
            return False

    assert any(try_write() for _ in range(5))
    wait_until(lambda: client.get(key) is None)


def test_interrupted_import_of_the_release_is_not_repeated_by_default(
    pytestconfig, cluster, tmp_path
):
    start_released_cluster(pytestconfig, cluster)
    ids = numpy.arange(5000)
    files = ArrayFiles(tmp_path, "input").save_arrays(ids, ids)
    command = ["import", "--table", "items", *files.flags]
    program = f"{pytestconfig.getoption('--released-bin-directory')}/slotkv"
    kill_process_when(
        cluster.programs.start_process(program, *command, "--max-rate=50", "--seed", cluster.seed),
        lambda: get_write_position(cluster) > 0)
    assert "another release" in get_error(cluster, *command)
    cluster.run_cli(*command, "--restart")
    assert get_write_position(cluster) == 0
    export_table(cluster, tmp_path, "items").assert_contents(ids, ids.reshape(-1, 1))


def test_released_nodes_discard_the_write_of_a_replaced_restore(pytestconfig, cluster, tmp_path):
    start_released_cluster(pytestconfig, cluster)
    keys = [b"key:%d" % index for index in range(5000)]
    command = ["restore", tmp_path / "all.dump"]
    with connect_native_client(cluster) as client, open_batch_proxy(cluster) as proxy:
        client.put_many(dict.fromkeys(keys, b"old"))
        cluster.run_cli("dump", tmp_path / "all.dump")
        client.delete_many(keys)
        process = pause_with_dropped_write(cluster, proxy, b"key:", *command)
        cluster.run_cli(*command, "--restart")
        client.put_many(dict.fromkeys(keys, b"new"))
        continue_process(process, expected_status=1)
        assert set(client.get_many(keys)) == {b"new"}


def test_first_upgraded_node_with_a_wrong_clock_expires_no_key_if_it_cannot_read_other_clocks(
    pytestconfig, cluster, tmp_path
):
    cluster.programs.environment |= SECRETS
    start_released_cluster(pytestconfig, cluster)
    options = cluster.get_client_options()
    key = cluster.list_keys_of_leader(0, 1, **options)[0]
    assert cluster.connect_to_node(0, **options).set(key, "value", ex=TIME_TO_LIVE_SECONDS)

    environment = build_clock_library(cluster, 2 * TIME_TO_LIVE_SECONDS, tmp_path)
    client = upgrade_node_whose_probes_are_refused(cluster, environment=environment)
    for command in (["SET", key, "new value", "EX", TIME_TO_LIVE_SECONDS], ["GET", key]):
        with pytest.raises(redis.ResponseError, match="^TRYAGAIN"):
            client.execute_command(*command)

    cluster.programs.environment |= SECRETS
    restart_with_clock_offset(cluster, 0, 0, tmp_path)
    assert execute_until_accepted(cluster.connect_to_cluster(**options), "GET", key) == b"value"


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="every clock that the upgraded node can read has the same wrong time")
def test_first_upgraded_node_expires_no_key_early_if_etcd_shares_its_wrong_clock(
    pytestconfig, cluster, tmp_path
):
    # etcd ignores the library, so the true time of this test is behind that of the machine.
    cluster.programs.environment |= SECRETS
    cluster.programs.environment |= build_clock_library(cluster, -2 * TIME_TO_LIVE_SECONDS,
                                                        tmp_path)
    start_released_cluster(pytestconfig, cluster)
    del cluster.programs.environment["LD_PRELOAD"]
    options = cluster.get_client_options()
    key = cluster.list_keys_of_leader(0, 1, **options)[0]
    cluster.connect_to_node(0, **options).set(key, "value", ex=TIME_TO_LIVE_SECONDS)

    connection = upgrade_node_whose_probes_are_refused(cluster).connection_pool.get_connection("")
    connection.send_command("EXISTS", key)
    assert read_unless_refused(connection) != 0
