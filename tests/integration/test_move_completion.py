"""What holds once a command that moves slots has exited with status 0."""

import itertools

from harness.fake_admin import serve_admin_requests
from harness.programs import wait_until

MOVE_COMMAND = ("slotkv", "cluster", "move-slots", "--slots=0-9", "--to=0", "--seed")


def build_status(node, addresses, **receiver):
    nodes = [{"id": index, "state": "up", "draining": False, "replicas": 10, "target_replicas": 10,
              "leaders": 0, "target_leaders": 0, "address": address}
             for index, address in enumerate(addresses)]
    nodes[0] |= receiver
    return {"cluster_id": "fake", "version": 7, "applied_version": 7, "controller": None,
            "node": node, "nodes": nodes,
            "slots": {"migrating": 0, "awaiting_leader_transfer": 0, "reconfiguring": 0}}


def test_move_waits_until_every_node_has_applied_the_map(programs):
    applied_versions = itertools.count(1)

    def build_reply(node, request):
        if request["command"] == "move-slots":
            return {"version": 5, "replica_moves": 0, "leader_moves": 10}
        version = next(applied_versions) if node == 2 else 7
        return build_status(node, addresses) | {"applied_version": version}

    with serve_admin_requests(3, build_reply) as addresses:
        programs.run_command(*MOVE_COMMAND, addresses[0])
    assert next(applied_versions) == 8


def test_move_fails_if_the_receiver_dies_and_keeps_its_votes(programs, cluster):
    receiver = {}

    def build_reply(node, request):
        if request["command"] == "move-slots":
            # No process listens on the address of the cluster, which is never started.
            receiver.update(state="down", target_leaders=10, address=cluster.seed)
            return {"version": 5, "replica_moves": 0, "leader_moves": 10}
        # Without the receiver, no quorum confirms the map.
        return build_status(node, addresses, **receiver) | {"applied_version": 4}

    with serve_admin_requests(2, build_reply) as addresses:
        error = programs.get_error(*MOVE_COMMAND, addresses[1])
    assert "Node 0 leads 0 slots instead of the planned 10" in error


def test_every_node_names_the_new_leader_after_a_move(cluster):
    cluster.create(cores=1, memory="128MiB")
    for leader in (0, 1, 2):
        cluster.run_cli("cluster", "move-slots", "--slots=0-99", "--to", leader)
        for node in range(3):
            assert cluster.list_leaders(node)[:100] == [leader] * 100
    status = cluster.get_cluster_status()
    assert 0 < status["applied_version"] <= status["version"]


def test_drain_beside_a_down_node_succeeds(cluster):
    cluster.create(nodes=5, cores=1, server_option="repair-delay=5s")
    cluster.kill_processes(1)
    wait_until(lambda: cluster.get_cluster_status()["nodes"][1]["state"] == "down")
    cluster.run_cli("cluster", "drain", "--node", 0)
    node = cluster.get_cluster_status()["nodes"][0]
    assert node["replicas"] == node["target_replicas"] == 0


def test_drain_fails_if_its_only_receiver_dies(programs, cluster):
    nodes = [{}, {"target_replicas": 0, "replicas": 0}, {}, {}]

    def build_reply(node, request):
        if request["command"] == "drain":
            nodes[0].update(draining=True, target_replicas=0)
            nodes[1].update(state="down", target_replicas=10, address=cluster.seed)
            return {"version": 5, "replica_moves": 10, "leader_moves": 0,
                    "planned_replicas": [[1, 10], [2, 10], [3, 10]]}
        status = build_status(node, addresses)
        for entry, changes in zip(status["nodes"], nodes, strict=True):
            entry |= changes
        status["slots"]["migrating"] = 10 if nodes[0] else 0
        return status

    with serve_admin_requests(len(nodes), build_reply) as addresses:
        result = programs.run_command("slotkv", "cluster", "drain", "--node=0", "--timeout=90",
                                      "--seed", addresses[0], expected_status=1,
                                      timeout_seconds=120)
    assert ("Node 0 is not drained and keeps 10 replicas. "
            "Node 1 has 0 replicas instead of the planned 10.") in result.stderr


def test_drain_succeeds_if_a_repair_has_given_its_replicas_to_another_node(programs):
    nodes = [{}, {"target_replicas": 0, "replicas": 0}, {}, {}]

    def build_reply(node, request):
        if request["command"] == "drain":
            nodes[0].update(draining=True, target_replicas=0, replicas=0)
            nodes[1].update(target_replicas=4, replicas=4)
            return {"version": 5, "replica_moves": 10, "leader_moves": 0,
                    "planned_replicas": [[1, 10], [2, 10], [3, 10]]}
        status = build_status(node, addresses)
        for entry, changes in zip(status["nodes"], nodes, strict=True):
            entry |= changes
        return status

    with serve_admin_requests(len(nodes), build_reply) as addresses:
        programs.run_command("slotkv", "cluster", "drain", "--node=0", "--seed", addresses[0])
