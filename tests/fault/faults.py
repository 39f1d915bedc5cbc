"""Faults. Each takes an Experiment with a healthy cluster under load, and undoes its damage.

A fault lasts until every slot serves again, so one from which the cluster does not recover by
itself fails without any assertion about speed.
"""

import contextlib
import itertools
import os
import re
import shutil
import time

from experiment import MIN_FAULT_SECONDS
from harness.programs import KIB, TIMEOUT_SECONDS, wait_until
from harness.wire import fetch_replicas
from network import CLIENTS

CORRUPTION_COUNT = 32
MIGRATION_PARTIES = ("source", "follower", "target", "controller", "etcd_leader", "command")
PARTITION_SHAPES = ("from_peers", "from_peers_and_etcd", "from_everything", "inbound", "outbound",
                    "one_link", "from_etcd")


def mark_as_outage(fault):
    """Marks a fault during which slots may be unavailable."""
    fault.is_outage = True
    return fault


def kill_node(experiment, node=None):
    node = experiment.choose_victim(node)
    experiment.cluster.kill_processes(node)
    experiment.hold_fault()
    experiment.start_node(node)


def restart_node_at_once(experiment):
    """The new process registers before the old one is declared down."""
    node = experiment.choose_victim()
    experiment.cluster.kill_processes(node)
    experiment.start_node(node)


def pause_node(experiment):
    with experiment.pause_processes(experiment.choose_victim()):
        experiment.hold_fault()


def pause_node_briefly(experiment):
    """The node resumes at any step of the failover, or before it."""
    with experiment.pause_processes(experiment.choose_victim()):
        time.sleep(experiment.random.uniform(0.2, 1.2))


def restart_nodes_in_turn(experiment):
    for node in experiment.nodes:
        assert experiment.cluster.run_local("stop-node", "--node", node).stderr == ""
        experiment.start_node(node)
        experiment.wait_until_settled()


@mark_as_outage
def kill_two_nodes_in_turn(experiment):
    """The second one loses its disk, so one replica of some slots holds all acknowledged writes."""
    first_node, second_node = experiment.random.sample(experiment.nodes, 2)
    experiment.cluster.kill_processes(experiment.choose_victim(first_node))
    experiment.hold_fault()
    wait_until(lambda: experiment.get_status(second_node)["nodes"][first_node]["replicas"] == 0)
    experiment.cluster.kill_processes(second_node)
    shutil.rmtree(experiment.cluster.get_data_directory(second_node))
    for node in (second_node, first_node):
        experiment.start_node(node)


@mark_as_outage
def kill_all_nodes(experiment, disks):
    experiment.cluster.kill_processes(*experiment.nodes)
    if disks == "one_empty":
        shutil.rmtree(experiment.cluster.get_data_directory(experiment.choose_victim()))
    for node in experiment.random.sample(experiment.nodes, len(experiment.nodes)):
        experiment.start_node(node)


def partition_node(experiment, shape):
    victim = experiment.choose_victim()
    endpoints, etcd = experiment.get_endpoints()
    node = endpoints.pop(victim)
    others = {
        "from_peers_and_etcd": [*endpoints, etcd],  # It never learns of its successor.
        "from_everything": [*endpoints, etcd, CLIENTS],
        "one_link": [experiment.random.choice(endpoints)],
        "from_etcd": [etcd],
    }.get(shape, endpoints)
    inbound_links = [] if shape == "outbound" else [(other, node) for other in others]
    outbound_links = [] if shape == "inbound" else [(node, other) for other in others]
    with experiment.cut_links(inbound_links + outbound_links):
        experiment.hold_fault()
        if shape != "from_etcd":  # Shows that the firewall has an effect.
            wait_until(lambda: not experiment.cluster.get_cluster_status()["healthy"])
            experiment.recorder.wait_until_available()


def lose_replies(experiment):
    for node in experiment.nodes:
        with experiment.firewall.drop_replies(experiment.cluster.base_port + node):
            time.sleep(MIN_FAULT_SECONDS)
        experiment.recorder.wait_until_available()
        experiment.firewall.heal_partitions()


@mark_as_outage
def split_cluster(experiment, bridge_count=0):
    """Two nodes lose all but `bridge_count` of the others. All reach etcd and the clients."""
    endpoints, _ = experiment.get_endpoints()
    experiment.random.shuffle(endpoints)
    links = [(first, second) for first in endpoints[:2] for second in endpoints[2 + bridge_count:]]
    with experiment.cut_links(links + [link[::-1] for link in links]):
        time.sleep(MIN_FAULT_SECONDS + experiment.max_fault_seconds)
        experiment.recorder.wait_until_available()


@contextlib.contextmanager
def roll_back_on_exit(data_directory):
    """Requires: the directory's process is stopped on entry and on exit."""
    snapshot_directory = shutil.copytree(data_directory, f"{data_directory}.snapshot")
    try:
        yield
        shutil.rmtree(data_directory)
        os.rename(snapshot_directory, data_directory)
    finally:
        shutil.rmtree(snapshot_directory, ignore_errors=True)


def roll_back_disk(experiment):
    node = experiment.choose_victim()
    experiment.cluster.kill_processes(node)
    with roll_back_on_exit(experiment.cluster.get_data_directory(node)):
        experiment.start_node(node)
        experiment.wait_until_settled()
        experiment.hold_fault()
        experiment.cluster.kill_processes(node)
    experiment.start_node(node)


def empty_disk(experiment):
    node = experiment.choose_victim()
    experiment.cluster.kill_processes(node)
    shutil.rmtree(experiment.cluster.get_data_directory(node))
    experiment.start_node(node)


def list_partition_files(experiment, node):
    return sorted(experiment.cluster.get_data_directory(node).glob("partition-*.data"))


def truncate_disk(experiment):
    node = experiment.choose_victim()
    experiment.cluster.kill_processes(node)
    path = experiment.random.choice(list_partition_files(experiment, node))
    os.truncate(path, int(experiment.random.random() * path.stat().st_size))
    experiment.start_node(node)


def overwrite_random_ranges(experiment, node, range_bytes):
    """Overwrites ranges of `range_bytes`, aligned to that size, in the node's partition files."""
    paths = list_partition_files(experiment, node)
    for _ in range(CORRUPTION_COUNT):
        with experiment.random.choice(paths).open("r+b", buffering=0) as file:
            range_count = os.fstat(file.fileno()).st_size // range_bytes
            file.seek(int(experiment.random.random() * range_count) * range_bytes)
            file.write(experiment.random.randbytes(range_bytes))
            os.fsync(file.fileno())


def corrupt_value(cluster, node, value):
    """Overwrites `value` in the partition files of `node`, and returns its occurrence count."""
    occurrence_count = 0
    for path in cluster.get_data_directory(node).glob("partition-*.data"):
        with path.open("r+b", buffering=0) as file:
            for match in re.finditer(re.escape(value), file.read()):
                file.seek(match.start())
                file.write(bytes(len(value)))
                occurrence_count += 1
            os.fsync(file.fileno())
    return occurrence_count


def wait_for_scrub_pass(experiment, node):
    """Waits for a pass of the scrubber that begins after this call."""
    client = experiment.cluster.connect_to_node(node)
    expected_count = client.info("storage")["scrub_pass_count"] + 2
    wait_until(lambda: client.info("storage")["scrub_pass_count"] >= expected_count)


def corrupt_stopped_disk(experiment):
    node = experiment.choose_victim()
    experiment.cluster.kill_processes(node)
    overwrite_random_ranges(experiment, node, 1)
    experiment.start_node(node)
    wait_for_scrub_pass(experiment, node)


def corrupt_running_disk(experiment):
    node = experiment.choose_victim()
    overwrite_random_ranges(experiment, node, 4 * KIB)
    wait_for_scrub_pass(experiment, node)


def choose_move(experiment):
    """Returns a range of slots, its nodes with the leader first, and a node without a replica."""
    with experiment.cluster.open_socket() as connection:
        replicas = fetch_replicas(connection)
    runs = itertools.groupby(range(len(replicas)), replicas.__getitem__)
    slot_ranges = [list(slots) for _, slots in runs]
    slots = experiment.random.choices(slot_ranges, list(map(len, slot_ranges)))[0]
    nodes = replicas[slots[0]]
    target = experiment.random.choice(experiment.list_other_nodes(*nodes))
    return f"{slots[0]}-{slots[-1]}", nodes, target


def move_slots(experiment):
    slots, _, target = choose_move(experiment)
    experiment.run_cluster_command("move-slots", "--slots", slots, "--to", target)


def cancel_move(experiment):
    slots, _, target = choose_move(experiment)
    experiment.run_cluster_command("move-slots", "--slots", slots, "--to", target, "--no-wait")
    experiment.run_cluster_command("rebalance", "--cancel")


def rebalance_slots(experiment):
    experiment.run_cluster_command("rebalance")


def kill_party_of_migration(experiment, party):
    cluster = experiment.cluster
    slots, nodes, target = choose_move(experiment)
    etcd_leader = experiment.find_etcd_leader()
    status = experiment.get_status(target)
    command = cluster.programs.start_process(
        "slotkv", "cluster", "move-slots", "--slots", slots, "--to", target, "--seed", cluster.seed
    )
    # The map's version also changes for other reasons than the move.
    replica_count = status["nodes"][target]["target_replicas"]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while experiment.get_status(target)["nodes"][target]["target_replicas"] <= replica_count:
        assert time.monotonic() < deadline, "the move has not changed any target"
        assert command.poll() in (None, 0), command.communicate()
    time.sleep(experiment.random.uniform(0, 0.05))
    experiment.log_event(f"  slots: {experiment.get_status(target)['slots']}")
    if party == "etcd_leader":
        kill_etcd_member(experiment, etcd_leader)
    elif party != "command":
        victims = {"source": nodes[0], "follower": nodes[1], "target": target,
                   "controller": status["controller"]}
        kill_node(experiment, victims[party])
    command.kill()
    command.communicate()
    experiment.wait_until_settled()
    first_slot = int(slots.partition("-")[0])
    assert cluster.list_leaders()[first_slot] == target


def add_node(experiment):
    node = experiment.add_node()
    experiment.run_cluster_command("rebalance")
    assert experiment.cluster.get_cluster_status()["nodes"][node]["leaders"] > 0


def replace_node(experiment):
    """Drains and removes a node, and adds an empty one with its ID."""
    cluster = experiment.cluster
    node = experiment.choose_victim()
    experiment.run_cluster_command("drain", "--node", node)
    cluster.run_cli("cluster", "remove-node", "--node", node)
    wait_until(lambda: cluster.get_pids()[node] is None)
    shutil.rmtree(cluster.get_data_directory(node))
    experiment.hold_fault()
    experiment.start_node(node)
    experiment.wait_until_settled()
    experiment.run_cluster_command("rebalance")


def kill_etcd_member(experiment, index=None):
    index = experiment.random.choice(experiment.list_etcd_indexes()) if index is None else index
    experiment.cluster.kill_processes(index)
    experiment.hold_fault()
    experiment.cluster.run_local("start")


def kill_controller_and_etcd_leader(experiment):
    node = experiment.choose_victim(experiment.get_status(0)["controller"])
    experiment.cluster.kill_processes(node, experiment.find_etcd_leader())
    experiment.hold_fault()
    experiment.start_node(node)
    experiment.cluster.run_local("start")


def pause_controller_and_etcd_leader(experiment):
    node = experiment.choose_victim(experiment.get_status(0)["controller"])
    with experiment.pause_processes(node, experiment.find_etcd_leader()):
        experiment.hold_fault()


def freeze_etcd(experiment):
    with experiment.pause_processes(*experiment.list_etcd_indexes()):
        experiment.hold_fault()
        experiment.hold_fault()


def kill_etcd(experiment):
    """Returns the data directory of each member."""
    experiment.cluster.kill_processes(*experiment.list_etcd_indexes())
    return [member["data_directory"] for member in experiment.cluster.get_local_status()["etcd"]]


def restore_metadata(experiment):
    experiment.cluster.run_local("start")
    experiment.hold_fault()
    experiment.run_cluster_command("restore-metadata")


def lose_etcd_data(experiment):
    for data_directory in kill_etcd(experiment):
        shutil.rmtree(data_directory)
    restore_metadata(experiment)


def roll_back_etcd(experiment):
    """The restored map names replicas that a migration has since deleted."""
    with contextlib.ExitStack() as stack:
        for data_directory in kill_etcd(experiment):
            stack.enter_context(roll_back_on_exit(data_directory))
        experiment.cluster.run_local("start")
        move_slots(experiment)
        experiment.wait_until_settled()
        kill_etcd(experiment)
    restore_metadata(experiment)
    rebalance_slots(experiment)


def list_faults(*functions):
    return [(function, {}) for function in functions]


# Each entry is a fault with its arguments.
FAULT_GROUPS = {
    "processes": list_faults(kill_node, pause_node, pause_node_briefly, restart_node_at_once,
                             restart_nodes_in_turn),
    "outages": [(kill_all_nodes, {"disks": "intact"}), (kill_all_nodes, {"disks": "one_empty"}),
                (kill_two_nodes_in_turn, {})],
    "disks": list_faults(roll_back_disk, empty_disk, truncate_disk, corrupt_stopped_disk,
                         corrupt_running_disk),
    "membership": list_faults(move_slots, cancel_move, rebalance_slots, replace_node),
    "migration": [(kill_party_of_migration, {"party": party}) for party in MIGRATION_PARTIES],
    "etcd": list_faults(kill_etcd_member, freeze_etcd, lose_etcd_data, roll_back_etcd,
                        kill_controller_and_etcd_leader, pause_controller_and_etcd_leader),
    "partitions": [*((partition_node, {"shape": shape}) for shape in PARTITION_SHAPES),
                   *list_faults(lose_replies, split_cluster)],
}
