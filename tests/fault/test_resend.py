"""A native client resends a write whose reply was lost. Random loads rarely expose a duplicate."""

import contextlib

import pytest

from harness.programs import TIMEOUT_SECONDS, finish_process, wait_until


@pytest.mark.parametrize("is_leader_killed", [False, True], ids=["same_leader", "new_leader"])
def test_resent_put_does_not_replace_a_later_value(partitionable_experiment, is_leader_killed):
    experiment = partitionable_experiment
    cluster = experiment.cluster
    experiment.start_small_cluster(3, "spin-interval=0")
    key = cluster.list_keys_of_leader(0, 1)[0].decode()
    leader = cluster.connect_to_node(0)
    timeout_flags = ("--timeout", TIMEOUT_SECONDS)

    def get_value():
        process = cluster.programs.start_process(
            "slotkv", "get", key, "--seed", cluster.get_address(1), *timeout_flags
        )
        return process.communicate()[0]

    with contextlib.ExitStack() as stack:
        with experiment.pause_processes(1, 2):  # Delays the reply until it can be dropped.
            first_put = cluster.programs.start_process(
                "slotkv", "put", key, "first", "--seed", cluster.seed, *timeout_flags
            )
            wait_until(lambda: leader.info()["total_writes"] > 0)
            stack.enter_context(experiment.firewall.drop_replies(cluster.base_port))
        wait_until(lambda: get_value() == b"first")
        cluster.run_cli("put", key, "second", *timeout_flags)
        if is_leader_killed:
            cluster.kill_processes(0)
    finish_process(first_put)
    assert get_value() == b"second"
