"""Derives the latency of a batch from the distribution of the latency of single messages.

docs/performance.md states the model's assumptions, and compares it with measured batches.
"""

import bisect
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

SIMULATED_BATCH_COUNT = 100_000
# As in the client's HedgePolicy.
REDUNDANT_HEDGE_SHARE = 0.03
MAX_HEDGE_DELAY_US = 15_000

Samples = NDArray[np.float64]
Quantiles = Sequence[Sequence[float]]  # Ascending pairs of a probability and a latency in us.


@dataclass(frozen=True)
class Caller:
    """One thread that sends the messages of each batch in turn, and receives their replies."""

    message_us: float  # The CPU time of a batch, divided by `message_count`.
    batches_per_second: float
    message_count: int
    is_hedging: bool


def draw_queue_delays(caller: Caller, random: np.random.Generator) -> Samples:
    """Returns how long Poisson arrivals wait for the caller's thread, by Lindley's recursion."""
    service_us = caller.message_count * caller.message_us
    gaps_us = random.exponential(1e6 / caller.batches_per_second, SIMULATED_BATCH_COUNT)
    backlog_us = np.cumsum(service_us - gaps_us)
    delays_us: Samples = backlog_us - np.minimum.accumulate(backlog_us)
    return delays_us


def apply_hedges(reply_times_us: Samples, hedge_latencies_us: Samples) -> Samples:
    """Returns the reply times, by batch and message, if each late message is sent once more."""
    def hedge_after(delay_us: int) -> Samples:
        return np.minimum(reply_times_us, delay_us + hedge_latencies_us)

    def has_few_redundant_hedges(delay_us: int) -> bool:
        is_unchanged = hedge_after(delay_us).max(axis=1) == batch_times_us
        return bool(np.mean((batch_times_us > delay_us) & is_unchanged) <= REDUNDANT_HEDGE_SHARE)

    batch_times_us = reply_times_us.max(axis=1)
    return hedge_after(bisect.bisect(range(MAX_HEDGE_DELAY_US), False, key=has_few_redundant_hedges,
                                     lo=int(np.median(batch_times_us))))


def simulate_batch_latencies(caller: Caller, message_quantiles: Quantiles) -> Samples:
    """Returns latencies in us, for messages whose latencies are independent of each other."""
    def draw_message_latencies() -> Samples:
        return np.interp(random.random((SIMULATED_BATCH_COUNT, caller.message_count)),
                         probabilities, latencies_us)

    random = np.random.default_rng(0)
    probabilities, latencies_us = np.transpose(message_quantiles)
    reply_times_us = caller.message_us * np.arange(caller.message_count) + draw_message_latencies()
    if caller.is_hedging:
        reply_times_us = apply_hedges(reply_times_us, draw_message_latencies())
    last_reply_times_us: Samples = reply_times_us.max(axis=1)
    return draw_queue_delays(caller, random) + last_reply_times_us
