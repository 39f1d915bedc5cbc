"""The Python client, redis-py and the bulk commands under faults. See client_workload.py."""

import pytest

import faults
from harness.programs import wait_until

FAULTS = [
    *faults.list_faults(faults.kill_node, faults.pause_node, faults.pause_node_briefly,
                        faults.restart_node_at_once, faults.roll_back_disk, faults.empty_disk,
                        faults.move_slots),
    (faults.kill_party_of_migration, {"party": "source"}),
]


def check_clients(experiment, output_directory, read_mode, fault_list):
    from client_workload import ClientWorkload  # It imports the package of --bin-directory.

    experiment.start_small_cluster(4, "spin-interval=0", f"read-mode={read_mode}")
    workload = experiment.recorder = ClientWorkload(experiment, output_directory)
    workload.start_workers()
    try:
        wait_until(lambda: any(map(experiment.get_cleaned_segment_count, experiment.nodes)))
        for fault, arguments in experiment.random.sample(fault_list, len(fault_list)):
            experiment.run_fault(fault, **arguments)
        wait_until(lambda: any(experiment.cluster.connect_to_node(node).info()["follower_reads"]
                               for node in experiment.nodes))
        workload.check_history()
    finally:
        workload.stop_workers()
    experiment.cluster.run_cli("cluster", "verify")


@pytest.mark.parametrize("read_mode", ["client_clock", "lease", "confirm"])
def test_clients_and_bulk_commands(experiment, tmp_path, read_mode):
    check_clients(experiment, tmp_path, read_mode, FAULTS)
