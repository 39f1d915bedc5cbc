"""The check of a history allows for a step of the wall clock, and for nothing more."""

import json
import time

import pytest
from wall_clock import NEVER, Step, WallClockMonitor, adjust_expiry_window


@pytest.mark.parametrize("step, expected_window", [
    (Step(80, 90, 500), [1000, 1100]),  # Before the write.
    (Step(200, 210, 500), [500, 1100]),
    (Step(200, 210, 5000), [200, 1100]),  # The key exists until the step.
    (Step(1000, 1010, 500), [1000, 1100]),
    (Step(200, 210, -500), [1000, 1600]),
    (Step(1101, 1110, -500), [1000, 1100]),
])
def test_window_moves_only_by_a_step_within_it(step, expected_window):
    assert adjust_expiry_window(100, [1000, 1100], [step]) == expected_window


def test_window_of_an_unknown_outcome_stays_unbounded():
    assert adjust_expiry_window(100, [1000, NEVER], [Step(200, 210, -500)]) == [1000, NEVER]


def test_monitor_records_a_step(tmp_path, monkeypatch):
    step_ns, start_time, read_wall_time = 10**15, time.monotonic_ns(), time.time_ns
    history_path = tmp_path / "history.jsonl"
    window = [start_time + step_ns // 2, NEVER]
    history_path.write_text(json.dumps({"start": start_time, "options": {"expires": window}}))
    monitor = WallClockMonitor()
    monkeypatch.setattr(time, "time_ns", lambda: read_wall_time() + step_ns)
    monitor.adjust_history(history_path)
    earliest, latest = json.loads(history_path.read_text())["options"]["expires"]
    assert start_time <= earliest <= time.monotonic_ns()
    assert latest == NEVER
