"""Times failover and migration against their targets. Needs about 16 idle processors.

A figure is the latency of the slowest operation of an open-loop native client, so it includes the
client's discovery of the new leader, and any delay while the victim rejoins.
"""

import re
import time

import pytest

import faults
from harness.programs import MIB

MAX_FAILOVER_SECONDS = 1.5
MAX_CONTROL_FAILOVER_SECONDS = 3
MAX_HOLD_SECONDS = 0.05
MAX_LONG_TASK_SHARE = 0.01
LAST_MOVED_SLOT = 163  # 1% of the slots.
PEAK_LOAD = {"rate": 0, "threads": 4, "depth": 8}


def start_cluster(experiment, **workload):
    experiment.start_cluster(5, memory=512 * MIB, disk=1024 * MIB)
    experiment.load_rows(key_count=500_000, **workload)


@pytest.mark.parametrize("fault, arguments, max_seconds", [
    pytest.param(faults.kill_node, {}, MAX_FAILOVER_SECONDS, id="kill"),
    pytest.param(faults.pause_node, {}, MAX_FAILOVER_SECONDS, id="pause"),
    pytest.param(faults.partition_node, {"shape": "from_everything"}, MAX_FAILOVER_SECONDS,
                 id="cut_off"),
    pytest.param(faults.kill_controller_and_etcd_leader, {}, MAX_CONTROL_FAILOVER_SECONDS,
                 id="kill_with_etcd_leader"),
    pytest.param(faults.pause_controller_and_etcd_leader, {}, MAX_CONTROL_FAILOVER_SECONDS,
                 id="pause_with_etcd_leader"),
])
def test_failover_time(pytestconfig, partitionable_experiment, fault, arguments, max_seconds):
    experiment = partitionable_experiment
    start_cluster(experiment, **PEAK_LOAD)
    experiment.start_load()
    for _ in range(pytestconfig.getoption("--trial-count")):
        experiment.run_fault(fault, **arguments)
    experiment.stop_load_and_check()
    assert experiment.recorder.get_longest_delay() <= max_seconds


@pytest.mark.parametrize("lookups_per_update", [15, 0.1], ids=["main_job", "mostly_updates"])
def test_saturated_cluster_has_no_failover(pytestconfig, experiment, lookups_per_update):
    start_cluster(experiment, rate=0, threads=8, depth=32, lookups_per_update=lookups_per_update)
    version = experiment.get_status(0)["version"]
    experiment.start_load()
    time.sleep(pytestconfig.getoption("--duration-seconds"))
    experiment.stop_load_and_check()
    assert experiment.get_status(0)["version"] == version


def test_hold_time_of_moving_one_percent_of_slots(experiment):
    """Every recorded key is in a moving slot. Most RESP clients never refresh their map."""
    start_cluster(experiment, rate=150_000, delete_share=0.1)
    node = experiment.add_node()
    experiment.wait_until_settled()
    experiment.start_load(last_slot=LAST_MOVED_SLOT, interval_us=1000)
    experiment.start_phase("move")
    experiment.run_cluster_command("move-slots", "--slots", f"0-{LAST_MOVED_SLOT}", "--to", node)
    experiment.wait_until_settled()
    experiment.start_phase("after the move")
    time.sleep(2)
    experiment.stop_load_and_check()
    assert experiment.get_status(node)["nodes"][node]["leaders"] == LAST_MOVED_SLOT + 1
    assert {outcome for _, outcome in experiment.recorder.outcome_counts} == {"ok"}
    assert experiment.recorder.get_longest_delay_during("move") <= MAX_HOLD_SECONDS


def test_event_loop_stalls_during_cleaning(pytestconfig, experiment):
    """The counts cover each process's whole life, and include preemptions by other processes."""
    experiment.start_cluster(3, memory=128 * MIB, disk=512 * MIB)
    experiment.load_rows(key_count=300_000, rate=150_000)
    experiment.overwrite_rows_until_cleaning()
    experiment.start_load()
    time.sleep(pytestconfig.getoption("--duration-seconds"))
    experiment.stop_load_and_check()
    experiment.cluster.run_local("stop")
    logs = "".join(experiment.cluster.read_node_logs().values())
    matches = list(re.finditer(r"Core \d+ ran (\d+) tasks; (\d+) took over 50 us.*", logs))
    print(*(match[0] for match in matches), sep="\n")
    assert max(int(match[2]) / int(match[1]) for match in matches) <= MAX_LONG_TASK_SHARE
