"""Checks that a copy of several tables is one point in time, from the logs of their writers.

Each writer is sequential, and the copy tells how many of its steps it contains.
"""

import contextlib
import time
from typing import NamedTuple

import numpy

NEVER = 2**63 - 1


class Interval(NamedTuple):
    """The monotonic times, in nanoseconds, between which a cut must lie."""

    start: int
    end: int


class StepLog:
    def __init__(self):
        self.row_ids = []  # Of each step that has started.
        self._start_times = []
        self._end_times = []

    def count_steps(self):
        return len(self._start_times)

    @contextlib.contextmanager
    def record_step(self, row_ids=()):
        self.row_ids.append(row_ids)
        self._start_times.append(time.monotonic_ns())
        yield
        self._end_times.append(time.monotonic_ns())

    def locate_cut(self, complete_count, has_partial_step=False):
        """Returns when exactly `complete_count` steps can have been complete."""
        started_count = complete_count + has_partial_step
        assert started_count <= self.count_steps(), f"step {started_count - 1} was never sent"
        return Interval(
            self._start_times[started_count - 1] if started_count else 0,
            self._end_times[complete_count] if complete_count < len(self._end_times) else NEVER)


def locate_counts(log, counts):
    """Each step of `log` increments equally many distinct rows. `counts` is indexed by row ID."""
    total = int(counts.sum())
    complete_count, remainder = divmod(total, len(log.row_ids[0])) if total else (0, 0)
    interval = log.locate_cut(complete_count, remainder > 0)

    def count_increments(step_count):
        row_ids = numpy.array(log.row_ids[:step_count], numpy.int64)
        return numpy.bincount(row_ids.ravel(), minlength=len(counts))

    is_wrong = (counts < count_increments(complete_count)) | (
        counts > count_increments(complete_count + (remainder > 0)))
    assert not is_wrong.any(), f"rows {is_wrong.nonzero()[0]} are not at step {complete_count}"
    return interval


def locate_window(log, row_ids, window_size):
    """Step 2k of `log` puts row k, and step 2k + 1 deletes row k - `window_size`."""
    row_ids = sorted(row_ids)
    if not row_ids:
        return log.locate_cut(0)
    last_id = row_ids[-1]
    intervals = [log.locate_cut(2 * last_id + 1 + delete_count) for delete_count in (0, 1)
                 if row_ids == [*range(max(0, last_id - window_size + delete_count), last_id + 1)]]
    assert intervals, f"the {len(row_ids)} rows from {row_ids[0]} to {last_id} are no window"
    return Interval(intervals[0].start, intervals[-1].end)


def check_common_instant(intervals):
    """`intervals` maps the name of each writer to its Interval."""
    latest = max(intervals, key=lambda name: intervals[name].start)
    earliest = min(intervals, key=lambda name: intervals[name].end)
    assert intervals[latest].start <= intervals[earliest].end, (
        f"the cut is at {intervals[latest]} for {latest}, but {intervals[earliest]} for {earliest}")
