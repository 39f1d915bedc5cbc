"""The model that derives the latency of a batch from that of its messages."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.batch_latency_model import Caller, simulate_batch_latencies

INSTANT_CALLER = Caller(message_us=0, batches_per_second=1, message_count=1, is_hedging=False)


def test_batch_waits_for_its_slowest_message():
    latencies_us = simulate_batch_latencies(replace(INSTANT_CALLER, message_count=10),
                                            [(0, 0), (1, 1000)])
    assert np.median(latencies_us) == pytest.approx(1000 * 0.5 ** (1 / 10), rel=0.01)


def test_messages_are_sent_in_turn():
    caller = replace(INSTANT_CALLER, message_us=10, message_count=5)
    assert np.median(simulate_batch_latencies(caller, [(0, 100), (1, 100)])) == 4 * 10 + 100


def test_mean_queue_delay_is_that_of_an_md1_queue():
    caller = replace(INSTANT_CALLER, message_us=100, batches_per_second=5000)
    mean_us = simulate_batch_latencies(caller, [(0, 0), (1, 0)]).mean()
    assert mean_us == pytest.approx(50, rel=0.05)


@pytest.mark.parametrize(("is_hedging", "expected_p99_us"), [(False, 20_000), (True, 200)])
def test_hedging_replaces_a_rare_stall_with_a_second_message(is_hedging, expected_p99_us):
    caller = replace(INSTANT_CALLER, message_count=20, is_hedging=is_hedging)
    latencies_us = simulate_batch_latencies(caller, [(0.999, 100), (0.99901, 20_000)])
    assert np.percentile(latencies_us, 99) == expected_p99_us
