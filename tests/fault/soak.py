"""The main job, trainers, publications, backups and stock Redis clients under random faults.

Each test runs for --duration-seconds. It needs -DSLOTKV_BUILD_PYTHON=ON, and the clients that
`make test-clients` installs.
"""

import contextlib
import itertools
import time

import pytest

import faults
from experiment import SMALL_NODES
from harness.programs import MIB
from resource_monitor import ResourceMonitor, print_series
from stock_workload import StockWorkload
from training_workload import TrainingWorkload

SOAK_NODES = {"memory": 128 * MIB, "disk": 640 * MIB}
SOAK_FAULT_INTERVAL_SECONDS = 20
MAX_GROWTH_FACTOR = 1.15

# The corruptions await a pass of the scrub, whose period is the default here.
ALL_FAULTS = [fault for fault in itertools.chain(*faults.FAULT_GROUPS.values())
              if fault[0] not in (faults.corrupt_stopped_disk, faults.corrupt_running_disk)]
SPARE_NODE_FAULTS = {faults.move_slots, faults.cancel_move, faults.kill_party_of_migration,
                     faults.roll_back_etcd, faults.replace_node, faults.kill_two_nodes_in_turn}
# These inspect the cluster without TLS.
PLAINTEXT_FAULTS = {faults.move_slots, faults.cancel_move, faults.kill_party_of_migration,
                    faults.roll_back_etcd, faults.kill_controller_and_etcd_leader,
                    faults.pause_controller_and_etcd_leader}
SOAK_FAULTS = [
    *faults.list_faults(faults.kill_node, faults.pause_node, faults.pause_node_briefly,
                        faults.restart_node_at_once, faults.empty_disk, faults.move_slots,
                        faults.cancel_move, faults.rebalance_slots, faults.kill_etcd_member,
                        faults.freeze_etcd, faults.lose_replies),
    *((faults.partition_node, {"shape": shape}) for shape in faults.PARTITION_SHAPES),
]


def iterate_faults(experiment, fault_list, duration_seconds):
    """Yields random permutations of `fault_list` until `duration_seconds` have passed."""
    schedule = []
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        schedule = schedule or experiment.random.sample(fault_list, len(fault_list))
        yield schedule.pop()


@contextlib.contextmanager
def run_workloads(experiment, restore_cluster, output_directory, trainer_count, **backup_settings):
    """Adds the workloads to the running load of `experiment`, and checks all of them on exit."""
    restore_cluster.create(cores=1, server_option="spin-interval=0", **SOAK_NODES)
    stock_clients = StockWorkload(experiment, output_directory)
    training = TrainingWorkload(experiment, restore_cluster, output_directory, trainer_count)
    try:
        training.start_workers(**backup_settings)
        yield
    finally:
        training.stop_workers()
        print(dict(training.counts), *training.failures, sep="\n")
    try:
        stock_clients.stop_and_check()
    finally:
        experiment.stop_load_and_check()
    training.check_final_state()
    experiment.verify_rows(restore_cluster)
    assert training.failures == []
    assert training.counts["restored backups"] > 0


# `other_cluster` precedes the private network, in which no reservation of ports is visible.
@pytest.mark.parametrize("node_count, trainer_count, transport", [
    (3, 16, "tcp"), (4, 16, "tls"), (5, 400, "tcp"), (24, 16, "tcp")])
def test_all_faults(pytestconfig, other_cluster, partitionable_experiment, tmp_path, node_count,
                    trainer_count, transport):
    experiment = partitionable_experiment
    experiment.max_fault_seconds = 4
    excluded_faults = SPARE_NODE_FAULTS if node_count == 3 else set()
    settings = SMALL_NODES | {"cores": 2 if node_count < 24 else 1}
    if transport == "tls":
        experiment.use_tls_and_passwords()
        excluded_faults, settings = PLAINTEXT_FAULTS, settings | {"tls": True}
    experiment.start_cluster(node_count, ["spin-interval=0"], **settings)
    experiment.load_rows(key_count=30_000, delete_share=0.1, rate=5000)
    experiment.overwrite_rows_until_cleaning()
    experiment.start_load(interval_us=20_000)
    fault_list = [fault for fault in ALL_FAULTS if fault[0] not in excluded_faults]
    with run_workloads(experiment, other_cluster, tmp_path, trainer_count,
                       backup_interval_seconds=2, dump_timeout_seconds=60):
        for fault, arguments in iterate_faults(experiment, fault_list,
                                               pytestconfig.getoption("--duration-seconds")):
            experiment.run_fault(fault, **arguments)
        experiment.run_fault(faults.add_node)


def test_resources_stay_level(pytestconfig, other_cluster, partitionable_experiment, tmp_path):
    """Each node has twice its memory in rows. Run it for an hour."""
    experiment = partitionable_experiment
    experiment.max_fault_seconds = 6
    experiment.protected_nodes = [0]  # A restart would hide its leaks.
    experiment.start_cluster(4, ["spin-interval=0"], **SOAK_NODES)
    experiment.load_rows(key_count=700_000, delete_share=0.1, rate=30_000, timeline_seconds=1)
    experiment.overwrite_rows_until_cleaning()
    experiment.start_load(interval_us=25_000)
    monitor = ResourceMonitor(experiment.cluster)
    try:
        with run_workloads(experiment, other_cluster, tmp_path, trainer_count=16,
                           backup_interval_seconds=30, dump_timeout_seconds=300):
            for fault, arguments in iterate_faults(experiment, SOAK_FAULTS,
                                                   pytestconfig.getoption("--duration-seconds")):
                experiment.run_fault(fault, **arguments)
                time.sleep(SOAK_FAULT_INTERVAL_SECONDS)
                monitor.sample_nodes()
    finally:
        monitor.print_samples()
        for kind in ("lookups", "updates") if experiment.load_report else ():
            timeline = experiment.load_report[kind]["p99_latency_timeline_us"]
            print_series(f"p99 of each second's {kind}, us", list(filter(None, timeline)))
    monitor.check_growth(MAX_GROWTH_FACTOR)
