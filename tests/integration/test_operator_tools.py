"""The cluster commands and health checks report success only when they know of it."""

import concurrent.futures
import contextlib
import json
import pathlib
import shutil

import pytest

from harness.fake_admin import serve_admin_requests
from harness.monitoring import fetch_path, get_metrics_address
from harness.programs import format_flags, wait_until

SLOT_COUNT = 16384
ETCD_INDEX = 3


def get_node_states(cluster):
    return [node["state"] for node in cluster.get_cluster_status()["nodes"]]


def fetch_check(cluster, node, path):
    return fetch_path(get_metrics_address(cluster, node), path)


def test_cluster_without_etcd_is_not_healthy(cluster):
    cluster.create(cores=1)
    cluster.kill_processes(ETCD_INDEX)
    # A node checks etcd about once a second, at most 1.5 s apart.
    result = cluster.run_cli("cluster", "wait-healthy", "--timeout", 3, expected_status=1)
    assert "etcd is unreachable" in result.stderr
    assert not cluster.get_cluster_status()["healthy"]
    assert fetch_check(cluster, 0, "/health") == (
        503, "etcd is unavailable, so no slot can fail over\n")

    etcd_directory = pathlib.Path(cluster.get_local_status()["etcd"][0]["data_directory"])
    shutil.rmtree(etcd_directory / "member")
    (etcd_directory / "member").touch()
    assert "etcd" in cluster.run_local("start", expected_status=1).stderr

    cluster.kill_processes(1, 2)
    wait_until(lambda: fetch_check(cluster, 0, "/ready") == (503, "node 0 hears no peer\n"))


def test_node_of_an_uninitialized_cluster_does_not_blame_etcd(cluster, tmp_path):
    cluster.create(cores=1)
    metrics_address = cluster.get_address(12)
    cluster.programs.start_process("slotkv-server", *format_flags(
        node=0, etcd=cluster.get_local_status()["etcd"][0]["address"], cluster_name="second",
        memory="64MiB", disk="128MiB", cores=1, data_directory=tmp_path / "data",
        listen=cluster.get_address(10), peer_listen=cluster.get_address(11),
        metrics_listen=metrics_address))

    def fetch_health():
        with contextlib.suppress(ConnectionRefusedError):
            return fetch_path(metrics_address, "/health")

    wait_until(lambda: fetch_health() == (
        503, "etcd answers, but holds no cluster of this `cluster_name`\n"))


def test_stopped_local_cluster_recovers_from_the_loss_of_etcd(cluster):
    cluster.create(cores=1)
    cluster.run_cli("put", "key", "value")
    cluster.run_local("stop")
    etcd_directory = pathlib.Path(cluster.get_local_status()["etcd"][0]["data_directory"])
    shutil.rmtree(etcd_directory / "member")
    assert "restore-metadata" in cluster.run_local("start", expected_status=1).stderr
    cluster.run_cli("cluster", "restore-metadata")
    cluster.run_cli("cluster", "wait-healthy")
    assert cluster.run_cli("get", "key").stdout == b"value"


def test_local_cluster_starts_without_a_removed_node(cluster):
    cluster.create(cores=1)
    cluster.run_cli("put", "key", "value")
    cluster.run_local("add-node")
    cluster.run_cli("cluster", "remove-node", "--node", 3)
    wait_until(lambda: not cluster.get_pids()[3])
    cluster.kill_processes(0, 1, 2)
    assert b"3 nodes are healthy" in cluster.run_local("start").stdout
    assert get_node_states(cluster) == ["up"] * 3
    assert cluster.run_cli("get", "key").stdout == b"value"
    assert "was removed" in cluster.run_local("start-node", "--node", 3, expected_status=1).stderr


def test_local_start_restarts_a_node_that_exits_meanwhile(cluster):
    cluster.create(cores=1)
    cluster.run_local("add-node")
    [spare_process] = cluster.get_processes(3)
    spare_process.suspend()
    cluster.kill_processes(1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        result = executor.submit(cluster.run_local, "start", "--timeout", 60)
        wait_until(lambda: cluster.get_pids()[1])
        spare_process.kill()
        assert b"4 nodes are healthy" in result.result().stdout


def test_nodes_with_one_address_are_not_healthy(cluster):
    cluster.create(cores=1)
    command = cluster.get_processes(2)[0].cmdline()
    cluster.kill_processes(2)
    cluster.start_server(2, [*command, f"--advertise={cluster.get_address(1)}"])
    wait_until(lambda: (status := cluster.get_cluster_status())["address_conflicts"]
               and status["slots"]["healthy"] == SLOT_COUNT)
    cluster.run_cli("cluster", "wait-healthy", "--timeout", 1, expected_status=1)
    wait_until(lambda: "shares its address" in fetch_check(cluster, 2, "/ready")[1])
    assert "shares its address" in cluster.run_cli("cluster", "verify", expected_status=1).stderr


@pytest.mark.parametrize("final_state", [
    pytest.param({"state": "down", "target_replicas": SLOT_COUNT}, id="the receiver fails"),
    pytest.param({"target_replicas": 0}, id="the drain is cancelled"),
])
def test_drain_fails_unless_the_receiver_has_its_replicas(programs, final_state):
    receiver = {"id": 3, "state": "up", "draining": False, "replicas": 0, "target_replicas": 0}

    def build_reply(node, request):
        if request["command"] == "drain":
            receiver.update(final_state)
            return {"version": 1, "replica_moves": SLOT_COUNT, "leader_moves": 0,
                    "planned_replicas": [[3, SLOT_COUNT]]}
        return {"cluster_id": "fake", "version": 1, "controller": None, "node": node,
                "nodes": [receiver | {"address": addresses[node]}],
                "slots": {"migrating": 0, "awaiting_leader_transfer": 0, "reconfiguring": 0}}

    with serve_admin_requests(1, build_reply) as addresses:
        error = programs.get_error("slotkv", "cluster", "drain", "--node=2", "--seed", addresses[0])
    assert "Node 3 has 0 replicas instead of the planned 16384" in error


@pytest.mark.parametrize("state", ["suspended", "down"])
def test_drain_waits_until_a_running_receiver_rejoins(programs, state):
    receiver = {"id": 0, "state": "up", "draining": False, "replicas": 0,
                "target_replicas": SLOT_COUNT}
    changes = []

    def build_reply(node, request):
        if request["command"] == "drain":
            changes.extend([{"state": state}] * 6 + [{"state": "up", "replicas": SLOT_COUNT}])
            return {"version": 1, "replica_moves": SLOT_COUNT, "leader_moves": 0,
                    "planned_replicas": [[0, SLOT_COUNT]]}
        receiver.update(changes.pop(0) if changes else {})
        return {"cluster_id": "fake", "version": 1, "controller": None, "node": node,
                "nodes": [receiver | {"address": addresses[node]}],
                "slots": {"migrating": 0, "awaiting_leader_transfer": 0, "reconfiguring": 0}}

    with serve_admin_requests(1, build_reply) as addresses:
        programs.run_command("slotkv", "cluster", "drain", "--node=2", "--seed", addresses[0])
    assert receiver["replicas"] == SLOT_COUNT


def test_cancel_succeeds_although_the_rack_rule_moves_replicas_again(programs):
    def build_reply(node, request):
        if request["command"] == "cancel":
            return {"version": 1, "replica_moves": 5, "leader_moves": 0,
                    "planned_replicas": [[0, SLOT_COUNT]]}
        return {"cluster_id": "fake", "version": 2, "controller": None,
                "nodes": [{"id": 0, "state": "up", "draining": False, "replicas": 5,
                           "target_replicas": 5, "address": addresses[node]}],
                "slots": {"migrating": 0, "awaiting_leader_transfer": 0, "reconfiguring": 0}}

    with serve_admin_requests(1, build_reply) as addresses:
        result = programs.run_command(
            "slotkv", "cluster", "rebalance", "--cancel", "--seed", addresses[0])
    assert b"Cancelled the moves of 5 replicas" in result.stdout


def test_verify_repeats_a_request_whose_reply_is_no_evidence(programs):
    request_counts = [0] * 3

    def build_reply(node, request):
        if request["command"] == "status":
            return {"cluster_id": "fake",
                    "nodes": [{"state": "up", "address": address} for address in addresses]}
        request_counts[node] += 1
        if node == 2 and request_counts[node] == 1:
            return "TRYAGAIN another digest request is running"
        return {"replicas": [
            {"slot": slot, "key_count": 1, "digests": [0] * bucket_count, "sequence": 1,
             "is_readable": True}
            for slot, bucket_count in request["slots"]]}

    with serve_admin_requests(3, build_reply) as addresses:
        result = programs.run_command("slotkv", "cluster", "verify", "--seed", addresses[0])
    assert f"equal: {SLOT_COUNT} keys".encode() in result.stdout


def test_commands_ignore_another_cluster_at_the_address_of_a_node(cluster, other_cluster):
    cluster.create(cores=1)
    other_cluster.create(cores=1)
    other_cluster.run_local("add-node")
    cluster.run_local("add-node")
    command = cluster.get_processes(0)[0].cmdline()
    cluster.kill_processes(0)
    cluster.start_server(0, [*command, f"--advertise={other_cluster.seed}"])
    cluster.seed = cluster.get_address(1)
    wait_until(lambda: cluster.get_cluster_status()["nodes"][0]["address"] == other_cluster.seed)

    def has_only_the_wrong_address():
        status = cluster.get_cluster_status()
        return status["slots"]["healthy"] == SLOT_COUNT and status["settled"] and [
            "answers at its address" in problem for problem in status["problems"]] == [True]

    wait_until(has_only_the_wrong_address)

    cluster.run_cli("cluster", "remove-node", "--node", 3)  # It starts at the first other node.
    assert len(other_cluster.get_cluster_status()["nodes"]) == 4
    wait_until(lambda: len(cluster.get_cluster_status()["nodes"]) == 3)
    assert "cluster ID" in cluster.run_cli("cluster", "verify", expected_status=1).stderr


def test_force_recover_fails_until_dead_voters_are_marked_down(cluster):
    cluster.create(cores=1)
    cluster.wait_until_settled()
    assert b"No slot is stopped" in cluster.run_cli("cluster", "force-recover").stdout
    cluster.kill_processes(1, 2)
    for flags in ([], ["--accept-data-loss", "--stopped-nodes=1,2"]):
        result = cluster.run_cli("cluster", "force-recover", *flags, expected_status=1)
        assert "nodes 1, 2 do not answer, but are not marked down" in result.stderr
    cluster.kill_processes(0)


def test_force_recover_needs_stopped_voters_and_a_holder(cluster):
    cluster.create(cores=1)
    cluster.run_local("add-node")
    cluster.run_cli("put", "key", "hello")
    cluster.run_cli("cluster", "verify")
    cluster.kill_processes(2)
    wait_until(lambda: cluster.get_cluster_status()["slots"]["degraded"] == SLOT_COUNT)
    cluster.seed = cluster.get_address(3)
    for voter in cluster.get_processes(0, 1):
        voter.suspend()
    # Node 2 returns empty, and its directory is kept for later.
    data_directory = cluster.get_data_directory(2)
    saved_directory = data_directory.rename(data_directory.with_name("saved"))
    cluster.run_local("start-node", "--node", 2)
    cluster.kill_processes(0)
    shutil.rmtree(cluster.get_data_directory(0))
    cluster.run_local("start-node", "--node", 0)
    wait_until(lambda: get_node_states(cluster) == ["up", "down", "up", "up"])

    def recover_slots(*flags, expected_status=1):
        return cluster.run_cli("cluster", "force-recover", "--accept-data-loss", "--json", *flags,
                               expected_status=expected_status)

    assert "nodes 1 are not up but still running" in recover_slots("--stopped-nodes=0,1").stderr
    cluster.kill_processes(1)
    assert "--stopped-nodes 0,1" in recover_slots().stderr
    assert json.loads(recover_slots("--stopped-nodes=0,1").stdout)["empty_slot_count"] == SLOT_COUNT
    cluster.run_cli("get", "key", "--timeout", 1, expected_status=1)

    cluster.kill_processes(2)
    shutil.rmtree(data_directory)
    saved_directory.rename(data_directory)
    cluster.run_local("start-node", "--node", 2)
    wait_until(lambda: get_node_states(cluster) == ["up", "down", "up", "up"])
    recover_slots("--stopped-nodes=0,1", expected_status=0)
    cluster.run_cli("cluster", "wait-healthy")
    assert cluster.run_cli("get", "key").stdout == b"hello"
