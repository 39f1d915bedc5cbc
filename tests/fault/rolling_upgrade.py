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

    # Nodes of both releases fail over to each other and catch up from each other.
    for node, path in [(0, current_path), (1, released_path), (2, current_path),
                       (3, released_path)]:
        environment["PATH"] = path
        experiment.cluster.kill_processes(node)
        experiment.start_node(node)
        experiment.wait_until_settled()

    environment["PATH"] = current_path
    experiment.run_fault(faults.restart_nodes_in_turn)
    experiment.run_fault(faults.kill_node)
    experiment.stop_load_and_check()
