"""What holds once a command that moves slots has exited with status 0."""

import itertools

from harness.fake_admin import serve_admin_requests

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
