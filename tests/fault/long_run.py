"""Every fault in random order, for --duration-seconds, on 5 nodes that run the main job."""

import itertools
import time

import pytest

import faults

MAX_DELAY_SECONDS = 5


@pytest.mark.parametrize("read_mode", ["client_clock", "lease", "confirm"])
def test_random_faults(pytestconfig, partitionable_experiment, read_mode):
    experiment = partitionable_experiment
    experiment.max_fault_seconds = 6
    experiment.start_small_cluster(5, f"read-mode={read_mode}")
    experiment.load_rows(key_count=60_000, delete_share=0.1, rate=150_000)
    experiment.overwrite_rows_until_cleaning()
    experiment.start_load()

    schedule = []
    end_time = time.monotonic() + pytestconfig.getoption("--duration-seconds")
    while time.monotonic() < end_time:
        if not schedule:
            schedule = list(itertools.chain(*faults.FAULT_GROUPS.values()))
            experiment.random.shuffle(schedule)
        fault, arguments = schedule.pop()
        experiment.run_fault(fault, **arguments)
    experiment.run_fault(faults.add_node)

    experiment.stop_load_and_check()
    assert experiment.recorder.get_longest_delay() <= MAX_DELAY_SECONDS
