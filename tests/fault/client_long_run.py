"""The load of client_workload.py through every fault, --round-count times."""

import itertools

import pytest

import faults
from test_client_faults import check_clients


@pytest.mark.parametrize("read_mode", ["client_clock", "lease", "confirm"])
def test_every_fault(pytestconfig, partitionable_experiment, tmp_path, read_mode):
    fault_list = list(itertools.chain(*faults.FAULT_GROUPS.values()))
    check_clients(partitionable_experiment, tmp_path, read_mode,
                  fault_list * pytestconfig.getoption("--round-count"))
