
import pytest

pytest.register_assert_rewrite("experiment", "faults", "record")

from experiment import Experiment  # noqa: E402
from harness.prerequisites import report_missing_prerequisite  # noqa: E402
from network import find_missing_requirement, open_private_network  # noqa: E402


def pytest_addoption(parser):
    parser.addoption("--random-seed", type=int, default=1,
                     help="selects the faults, their victims and the recorded operations")
    parser.addoption("--duration-seconds", type=float, default=60,
                     help="of long_run.py, soak.py, and failover_benchmark.py's saturated loads")
    parser.addoption("--settle-seconds", type=float, default=45,
                     help="before scale_benchmark.py measures idle nodes; idle connections close")
    parser.addoption("--round-count", type=int, default=1,
                     help="of all faults in client_long_run.py")
    parser.addoption("--client-count", type=int, default=3400, help="of fleet_run.py")
    parser.addoption("--trial-count", type=int, default=20,
                     help="of each fault in failover_benchmark.py")


@pytest.fixture
def experiment(pytestconfig, cluster):
    yield Experiment(cluster, pytestconfig.getoption("--random-seed"))
    # Nodes that all stop gracefully at once spend seconds looking for successors.
    if (cluster.directory / "cluster.json").exists():
        cluster.kill_processes(*(index for index, pid in enumerate(cluster.get_pids()) if pid))


@pytest.fixture
def partitionable_experiment(experiment):
    """An experiment whose processes all run in a new network namespace."""
    if reason := find_missing_requirement():
        report_missing_prerequisite(reason)
    with open_private_network() as experiment.firewall:
        yield experiment
