"""Upgrades a loaded cluster from the programs of --released-bin-directory, one node at a time."""

import faults


def test_rolling_upgrade(pytestconfig, experiment):
    environment = experiment.cluster.programs.environment
    current_path = environment["PATH"]
    released_path = f"{pytestconfig.getoption('--released-bin-directory')}:{current_path}"
    environment["PATH"] = released_path
    experiment.start_small_cluster(4)
    experiment.load_rows(key_count=20_000, delete_share=0.1, rate=50_000)
    experiment.start_load()

    environment["PATH"] = current_path
    experiment.run_fault(faults.restart_nodes_in_turn)
    experiment.run_fault(faults.kill_node)
    experiment.stop_load_and_check()
