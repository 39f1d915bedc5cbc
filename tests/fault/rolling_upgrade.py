"""Upgrades a loaded cluster from the programs of --released-bin-directory, one node at a time."""

import pytest
import redis

import faults


def check_partly_upgraded_cluster(cluster):
    """Upgrades node 0, which then takes conditions but no expiry time."""
    cluster.kill_processes(0)
    cluster.run_local("start-node", "--node", 0)
    cluster.wait_until_settled()
    client = cluster.connect_to_node(0)
    key = cluster.list_keys_of_leader(0, 1, "upgrade")[0]
    with pytest.raises(redis.ResponseError, match="expiry needs every node of the cluster"):
        client.set(key, "value", ex=1000)
    assert [client.set(key, "value", nx=True) for _ in range(2)] == [True, None]
    released_key = cluster.list_keys_of_leader(1, 1, "upgrade")[0].decode()
    for cli_key in (key.decode(), released_key):
        result = cluster.run_cli("put", cli_key, "value", "--ttl", "1h", expected_status=1)
        assert "need every node upgraded" in result.stderr


def test_rolling_upgrade(pytestconfig, experiment):
    environment = experiment.cluster.programs.environment
    current_path = environment["PATH"]
    released_path = f"{pytestconfig.getoption('--released-bin-directory')}:{current_path}"
    environment["PATH"] = released_path
    experiment.start_small_cluster(4)
    experiment.load_rows(key_count=20_000, delete_share=0.1, rate=50_000)
    experiment.start_load()
    experiment.recorder.client_kinds = ["native", "resp", "frozen", "reader"]  # The released ones.

    environment["PATH"] = current_path
    check_partly_upgraded_cluster(experiment.cluster)
    experiment.run_fault(faults.restart_nodes_in_turn)
    assert experiment.cluster.connect_to_cluster().set("upgrade", "value", ex=1000)
    experiment.run_fault(faults.kill_node)
    experiment.stop_load_and_check()
