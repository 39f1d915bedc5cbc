"""Accounts for steps of this machine's wall clock in the expiry windows of a history.

A history uses the monotonic clock, while keys expire by the wall clock, which steps when a
virtual machine resumes. A window that no step falls into is left as it is.
"""

import collections
import json
import threading
import time

NEVER = 2**63 - 1
SAMPLE_PERIOD_SECONDS = 0.01
MAX_SAMPLE_DURATION_NS = 50_000
MIN_STEP_NS = 200_000

# The wall clock stepped by `size_ns` between the monotonic times `earliest` and `latest`.
Step = collections.namedtuple("Step", "earliest latest size_ns")


def sample_offset():
    """Returns a monotonic time, and the wall clock's offset from it in nanoseconds."""
    while True:
        start_time, wall_time, end_time = time.monotonic_ns(), time.time_ns(), time.monotonic_ns()
        if end_time - start_time <= MAX_SAMPLE_DURATION_NS:
            return start_time, wall_time - start_time


def adjust_expiry_window(start_time, window, steps):
    """Returns the `window` of a write that began at `start_time`, as the `steps` have moved it."""
    earliest, latest = window
    for step in steps:
        if step.latest < start_time:
            continue
        if step.size_ns > 0 and step.earliest < earliest:
            earliest = max(step.earliest, earliest - step.size_ns)
        elif step.size_ns < 0 and step.earliest <= latest:
            latest = min(NEVER, latest - step.size_ns)
    return [earliest, latest]


class WallClockMonitor:
    """Records the steps from its construction until `adjust_history`."""

    def __init__(self):
        self._steps = []
        self._is_stopping = threading.Event()
        self._thread = threading.Thread(target=self._record_steps, args=sample_offset(),
                                        daemon=True)
        self._thread.start()

    def adjust_history(self, history_path):
        self._is_stopping.set()
        self._thread.join()
        if not self._steps:
            return
        print("steps of the wall clock:", self._steps)
        adjusted_path = history_path.with_suffix(".adjusted")
        with history_path.open() as lines, adjusted_path.open("w") as output:
            for operation in map(json.loads, lines):
                if "expires" in (options := operation.get("options", {})):
                    options["expires"] = adjust_expiry_window(operation["start"],
                                                              options["expires"], self._steps)
                print(json.dumps(operation), file=output)
        adjusted_path.replace(history_path)

    def _record_steps(self, last_time, last_offset):
        is_stopping = False
        while not is_stopping:
            is_stopping = self._is_stopping.wait(SAMPLE_PERIOD_SECONDS)
            sample_time, offset = sample_offset()
            if abs(offset - last_offset) >= MIN_STEP_NS:
                self._steps.append(Step(last_time, sample_time, offset - last_offset))
            last_time, last_offset = sample_time, offset
