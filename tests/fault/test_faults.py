"""Each fault once, under load. No test here asserts anything about speed."""

import time

import pytest

import faults
from harness.programs import wait_until


def start_loaded_cluster(experiment, *server_options, read_mode="client_clock"):
    # Polling would starve a machine with fewer processors than serving threads.
    experiment.start_small_cluster(4, "spin-interval=0", f"read-mode={read_mode}", *server_options)
    experiment.load_rows(key_count=20_000, rate=10_000, lookups_per_update=4, delete_share=0.1)
    experiment.overwrite_rows_until_cleaning()
    experiment.start_load()


def check_fault_group(experiment, group, read_mode="client_clock"):
    start_loaded_cluster(experiment, read_mode=read_mode)
    for fault, arguments in faults.FAULT_GROUPS[group]:
        experiment.run_fault(fault, **arguments)
    wait_until(experiment.have_followers_served)
    experiment.stop_load_and_check()


@pytest.mark.parametrize("read_mode", ["client_clock", "lease", "confirm"])
def test_process_faults(experiment, read_mode):
    check_fault_group(experiment, "processes", read_mode)


@pytest.mark.parametrize("read_mode", ["client_clock", "lease", "confirm"])
def test_partitions(partitionable_experiment, read_mode):
    check_fault_group(partitionable_experiment, "partitions", read_mode)


def test_failovers_in_the_leaders_topology(experiment):
    start_loaded_cluster(experiment, "resp-topology=leaders")
    for fault in (faults.kill_node, faults.pause_node):
        experiment.run_fault(fault)
    experiment.stop_load_and_check()


def test_default_client_reads_from_followers_of_a_large_cluster(experiment):
    experiment.start_small_cluster(24, "spin-interval=0")
    experiment.load_rows(key_count=5_000, rate=5_000, lookups_per_update=4, delete_share=0.1)
    experiment.run_until_followers_serve()
    experiment.start_load()
    for fault in (faults.kill_node, faults.pause_node):
        experiment.run_fault(fault)
    experiment.stop_load_and_check()


def test_followers_read_without_a_paused_leader(experiment):
    start_loaded_cluster(experiment)

    def pause_and_count_sessions():
        experiment.run_fault(faults.pause_node)
        return sum(experiment.cluster.connect_to_node(node).info()["leaderless_sessions"]
                   for node in experiment.nodes)

    wait_until(pause_and_count_sessions)
    # These pauses end before the lease does, so the leader resumes beside its followers' commits.
    experiment.start_phase("short pauses")
    for _ in range(30):
        with experiment.pause_processes(experiment.random.choice(experiment.nodes)):
            time.sleep(experiment.random.uniform(0.02, 0.15))
        time.sleep(0.05)
    experiment.wait_until_settled()
    experiment.stop_load_and_check()


def test_outages(experiment):
    check_fault_group(experiment, "outages")


def test_bad_disks(experiment):
    check_fault_group(experiment, "disks")


def test_death_of_each_party_of_a_migration(experiment):
    check_fault_group(experiment, "migration")


def test_etcd_faults(experiment):
    check_fault_group(experiment, "etcd")


def test_membership_changes(experiment):
    start_loaded_cluster(experiment)
    for fault, arguments in [(faults.add_node, {}), *faults.FAULT_GROUPS["membership"]]:
        experiment.run_fault(fault, **arguments)
    experiment.stop_load_and_check()


def test_repair_of_a_node_that_never_returns(experiment):
    start_loaded_cluster(experiment, "repair-delay=2s")
    node = experiment.choose_victim()
    experiment.start_phase("repair")
    experiment.cluster.kill_processes(node)
    experiment.nodes.remove(node)
    experiment.hold_fault()
    experiment.run_cluster_command("wait-healthy")
    experiment.run_cluster_command("drain", "--node", node)
    experiment.cluster.run_cli("cluster", "remove-node", "--node", node)
    experiment.stop_load_and_check()
