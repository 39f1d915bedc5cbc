"""`slotkv cluster verify`, against a real cluster and against nodes whose replicas differ."""
import contextlib
import itertools
import json

import pytest
import redis

from harness.fake_admin import serve_admin_requests


def request_digests(connection, slots):
    request = json.dumps({"command": "digest", "slots": slots})
    return json.loads(connection.execute_command("SLOTKV", "ADMIN", request))["replicas"]


@contextlib.contextmanager
def serve_fake_nodes(get_replica):
    """Yields the address of three nodes that describe each slot by get_replica(node, slot)."""

    def build_reply(node, request):
        if request["command"] == "status":
            return {"cluster_id": "fake",
                    "nodes": [{"address": address, "state": "up"} for address in addresses]}
        replicas = []
        for slot, bucket_count in request["slots"]:
            digest, sequence = get_replica(node, slot)
            replicas.append({
                "slot": slot, "key_count": 2, "is_readable": True, "sequence": sequence,
                "digests": [digest] + [0] * (bucket_count - 1)})
            if [slot, 0] in request["listed_buckets"]:
                replicas[-1]["records"] = [[0, digest]]
        return {"replicas": replicas}

    with serve_admin_requests(3, build_reply) as addresses:
        yield addresses[0]


def test_replicas_are_equal_until_one_is_missing(cluster):
    cluster.create()
    cluster.wait_until_settled()
    client = cluster.connect_to_cluster()
    for index in range(200):
        client.set(f"key{index}", index)
    client.delete("key0")
    report = json.loads(cluster.run_cli("cluster", "verify", "--json").stdout)
    assert report == {
        "equal": True, "key_count": 199, "different_slots": [], "unverified_slots": []}

    cluster.run_local("stop-node", "--node", 2)
    error = cluster.run_cli("cluster", "verify", expected_status=1).stderr
    assert "16384 slots" in error and "not fully compared" in error


def test_digest_depends_on_keys_and_values_only(shared_cluster):
    key = shared_cluster.list_keys_of_leader(0, 1)[0]
    connection = shared_cluster.connect_to_node(0)
    slot = shared_cluster.connect_to_cluster().keyslot(key)
    digests = []
    for value in ("a", "b", "a"):
        connection.set(key, value)
        digests.append(request_digests(connection, [[slot, 1]])[0]["digests"])
    assert digests[0] == digests[2] != digests[1]


def test_digest_covers_the_expiry_time_and_lists_records(shared_cluster):
    key = shared_cluster.list_keys_of_leader(0, 1)[0]
    connection = shared_cluster.connect_to_node(0)
    slot = shared_cluster.connect_to_cluster().keyslot(key)
    request = json.dumps({"command": "digest", "slots": [[slot, 1]], "listed_buckets": [[slot, 0]]})
    digests = set()
    for seconds in (None, 1000, 2000):
        connection.set(key, "value", ex=seconds)
        [replica] = json.loads(connection.execute_command("SLOTKV", "ADMIN", request))["replicas"]
        assert [checksum for _, checksum in replica["records"]] == replica["digests"]
        digests.update(replica["digests"])
    assert len(digests) == 3


@pytest.mark.parametrize("stuck_node, expected_status", [(None, 0), (1, 1)])
def test_key_is_excused_only_if_every_replica_rewrites_it(programs, stuck_node, expected_status):
    counter = itertools.count(2)

    def get_replica(node, slot):
        return (next(counter) if slot == 77 and node != stuck_node else 1), None

    with serve_fake_nodes(get_replica) as address:
        result = programs.run_command("slotkv", "cluster", "verify", "--json", "--seed", address,
                                      expected_status=expected_status)
    assert json.loads(result.stdout).get("rewritten_key_count", 0) == 1 - expected_status


@pytest.mark.parametrize("slots", [None, [[16384, 1]], [[0, 0]], [[0, -1]], [[0, 1]] * 257])
def test_invalid_digest_request_is_refused(shared_cluster, slots):
    with pytest.raises(redis.ResponseError, match="at most 256 pairs"):
        request_digests(shared_cluster.connect_to_node(0), slots)


@pytest.mark.parametrize("sequence, expected_field", [
    pytest.param(5, "different_slots", id="at the same position"),
    pytest.param(None, "unverified_slots", id="while the slot is written"),
])
def test_differing_digests_are_reported(programs, sequence, expected_field):
    with serve_fake_nodes(lambda node, slot: (int((node, slot) == (2, 77)), sequence)) as address:
        result = programs.run_command(
            "slotkv", "cluster", "verify", "--json", "--seed", address, expected_status=1)
    report = json.loads(result.stdout)
    assert not report["equal"]
    assert report[expected_field] == report["different_slots"] + report["unverified_slots"] == [77]
