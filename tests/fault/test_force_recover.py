"""A slot that loses two replicas stops until an operator accepts the risk."""

import json
import shutil

from faults import corrupt_value
from harness.bench import Bench
from harness.programs import TIMEOUT_SECONDS, wait_until

SLOT_COUNT = 16384


def count_recoverable_slots(cluster):
    process = cluster.programs.start_process(
        "slotkv", "cluster", "force-recover", "--json", "--seed", cluster.seed
    )
    return json.loads(process.communicate()[0])["slot_count"]


def recover_slots(cluster, stopped_nodes, *flags, **options):
    return cluster.run_cli(
        "cluster", "force-recover", "--accept-data-loss", "--stopped-nodes", stopped_nodes, *flags,
        **options
    )


def test_surviving_replica_serves_only_after_force_recover(experiment):
    cluster = experiment.cluster
    experiment.start_small_cluster(3, "spin-interval=0")
    bench = Bench(cluster, "contended")
    bench.run_command("load")
    bench.run_command("run", duration_seconds=1)
    experiment.wait_until_settled()
    keys = [cluster.list_keys_of_leader(node, 1)[0].decode() for node in experiment.nodes]
    for key in keys:
        cluster.run_cli("put", key, "hello")
    cluster.run_cli("cluster", "verify")  # The survivor now has every write.

    cluster.kill_processes(1, 2)
    for node in (1, 2):
        shutil.rmtree(cluster.get_data_directory(node))
        experiment.start_node(node)

    # A surviving leader waits too, since its old followers may only be paused.
    wait_until(lambda: count_recoverable_slots(cluster) == SLOT_COUNT)
    # Status 1 is an error. Status 2 would be the wrong answer that the key is absent.
    for key in keys:
        cluster.run_cli("get", key, "--timeout", 2, expected_status=1)
    assert count_recoverable_slots(cluster) == SLOT_COUNT

    recover_slots(cluster, "1,2")
    experiment.wait_until_settled()
    assert [cluster.run_cli("get", key).stdout for key in keys] == [b"hello"] * len(keys)
    bench.run_command("verify")
    cluster.run_cli("cluster", "verify")


def test_force_recover_drops_only_the_corrupt_record_of_the_last_replica(experiment):
    cluster = experiment.cluster
    experiment.start_small_cluster(3, "spin-interval=0")
    # A copy reads the value of a key of over 16 bytes from flash, even if it is cached.
    corrupt_key = cluster.list_keys_of_leader(1, 1, "a-key-of-over-16-bytes")[0].decode()
    intact_key = f"{{{corrupt_key}}}intact"
    cluster.run_cli("put", corrupt_key, "old value")
    cluster.kill_processes(2)
    wait_until(lambda: experiment.get_status(0)["slots"]["degraded"] == SLOT_COUNT)
    cluster.run_cli("put", corrupt_key, "value to corrupt")
    cluster.run_cli("put", intact_key, "hello")
    assert corrupt_value(cluster, 0, b"value to corrupt") > 0
    cluster.kill_processes(1)
    shutil.rmtree(cluster.get_data_directory(1))
    for node in (1, 2):
        experiment.start_node(node)

    wait_until(lambda: experiment.get_status(0)["slots"]["healthy"] == SLOT_COUNT - 1)
    cluster.run_cli("get", corrupt_key, "--timeout", 2, expected_status=1)
    assert count_recoverable_slots(cluster) == 1

    recover_slots(cluster, "1")
    experiment.wait_until_settled()
    assert cluster.run_cli("get", intact_key).stdout == b"hello"
    cluster.run_cli("get", corrupt_key, expected_status=2)
    cluster.run_cli("cluster", "verify")


def interrupt_promotion(cluster, slot):
    """Stops etcd and node 1 while node 3 is a pending voter of `slot`, or returns False."""
    cluster.wait_until_settled()
    follower, etcd = cluster.get_processes(1, 4)
    client = cluster.connect_to_node(3)

    def execute_request(**request):
        return json.loads(client.execute_command("SLOTKV", "ADMIN", json.dumps(request)))

    follower.suspend()  # The activation waits for it, until it is marked down.
    execute_request(command="move-slots", first=slot, last=slot, to=3, **{"from": 2})
    is_pending = False
    while not is_pending:
        status = execute_request(command="status")
        if status["nodes"][1]["state"] not in ("up", "unreachable"):
            break
        is_pending = status["slots"]["reconfiguring"] == 1
    if is_pending:
        etcd.suspend()
    else:
        follower.resume()
    return is_pending


def count_contributors(cluster):
    """Returns how many nodes have stored their maps in etcd. See docs/formats/control.md."""
    head = cluster.programs.run_command(
        "etcdctl", "--endpoints", cluster.get_local_status()["etcd"][0]["address"],
        f"--command-timeout={TIMEOUT_SECONDS}s", "get", "--print-value-only", "/slotkv/head"
    ).stdout
    return head[17] if head else 0


def test_restored_slot_does_not_wait_for_a_lost_pending_follower(experiment):
    cluster = experiment.cluster
    cluster.create(cores=1)
    cluster.run_local("add-node")
    etcd_command = cluster.get_processes(4)[0].cmdline()
    cluster.run_cli("cluster", "move-slots", "--slots", 0, "--from", 2, "--to", 3)
    slot = next(slot for slot in range(1, 21) if interrupt_promotion(cluster, slot))
    # If node 1 resumed, it could complete the pending configuration, which then needs no new seal.
    cluster.kill_processes(1, 4)
    shutil.rmtree(cluster.get_local_status()["etcd"][0]["data_directory"])
    cluster.programs.start_process(*etcd_command)
    experiment.start_node(1)
    wait_until(lambda: count_contributors(cluster) == 4)
    cluster.kill_processes(3)
    cluster.run_cli("cluster", "restore-metadata")
    wait_until(lambda: cluster.get_cluster_status()["nodes"][3]["state"] == "down")
    # Each earlier slot has moved, and so has lost its voters on nodes 1 and 3.
    wait_until(lambda: count_recoverable_slots(cluster) == slot)

    recover_slots(cluster, "1,3")
    cluster.run_cli("cluster", "wait-healthy")
