"""Runs slotkv-record, and checks its history."""

import bisect
import collections
import dataclasses
import json
import time

from harness.programs import finish_process, format_flags

CHECK_TIMEOUT_SECONDS = 1800
MIN_OVERLAP_NS = 100_000_000


@dataclasses.dataclass
class Phase:
    """A part of a run, with what native clients saw during it."""

    name: str
    is_outage: bool  # More than one machine failed, so no availability is promised.
    start_time: int = dataclasses.field(default_factory=time.monotonic_ns)
    longest_delay_seconds: float = 0  # Of the operations that are attributed to this phase.
    longest_overlapping_delay_seconds: float = 0  # Of all operations in flight during it.
    errors: collections.Counter = dataclasses.field(default_factory=collections.Counter)


class Recorder:
    def __init__(self, programs, history_path, **settings):
        self.phases = [Phase("start", is_outage=False)]
        self.outcome_counts = collections.Counter()  # By the kind of client and the outcome.
        self.client_kinds = ["native", "resp", "frozen", "reader", "conditional", "follower"]
        self._programs = programs
        self._history_path = history_path
        self._process = programs.start_process(
            "slotkv-record", *format_flags(history=history_path, **settings)
        )

    def start_phase(self, name, is_outage=False):
        self.phases.append(Phase(name, is_outage))

    def wait_until_available(self):
        """Waits until a native client has read and written keys across all slots."""
        self._process.stdin.write(b"\n")
        self._process.stdin.flush()
        reply = self._process.stdout.readline()
        assert reply == b"available\n", f"a slot stayed unavailable in {self.phases[-1].name}"

    def stop_recording(self):
        finish_process(self._process)

    def check_history(self):
        """Fails unless each key is linearizable and native clients saw errors only in outages."""
        self._summarize_history()
        result = self._programs.run_command(
            "slotkv-check", self._history_path, timeout_seconds=CHECK_TIMEOUT_SECONDS
        )
        print(result.stdout.decode(), end="")
        for kind in self.client_kinds:
            assert self.outcome_counts[kind, "ok"] > 0
        assert [phase for phase in self.phases if phase.errors and not phase.is_outage] == []
        self._history_path.unlink()

    def get_longest_delay(self):
        """Returns the seconds of the slowest native operation outside outages."""
        return max(phase.longest_delay_seconds for phase in self.phases if not phase.is_outage)

    def get_longest_delay_during(self, phase_name):
        """Returns the seconds of the slowest native operation that overlaps `phase_name`."""
        return max(phase.longest_overlapping_delay_seconds for phase in self.phases
                   if phase.name == phase_name)

    def _summarize_history(self):
        start_times = [phase.start_time for phase in self.phases]
        with self._history_path.open() as lines:
            for operation in map(json.loads, lines):
                kind = operation["client"].partition("-")[0]
                self.outcome_counts[kind, operation["outcome"]] += 1
                if kind != "native":
                    continue
                delay_seconds = (operation["end"] - operation["start"]) / 1e9
                overlapped_phases = self.phases[bisect.bisect(start_times, operation["start"]) - 1:
                                                bisect.bisect(start_times, operation["end"])]
                for phase in overlapped_phases:
                    phase.longest_overlapping_delay_seconds = max(
                        phase.longest_overlapping_delay_seconds, delay_seconds)
                phase, end_phase = overlapped_phases[0], overlapped_phases[-1]
                # A delay that began well before the end of a fault is not the next fault's.
                has_started_earlier = end_phase.start_time - operation["start"] > MIN_OVERLAP_NS
                if not phase.is_outage and (end_phase.is_outage or not has_started_earlier):
                    phase = end_phase
                phase.longest_delay_seconds = max(phase.longest_delay_seconds, delay_seconds)
                if "error" in operation:
                    phase.errors[operation["error"]] += 1
        self._print_summary()

    def _print_summary(self):
        phases_by_name = collections.defaultdict(list)
        for phase in self.phases:
            phases_by_name[phase.name].append(phase)
        print(f"\n{'Longest delay of a slot':<52} count  median s   worst s  native errors")
        for name, phases in phases_by_name.items():
            delays = sorted(phase.longest_delay_seconds for phase in phases)
            error_count = sum(phase.errors.total() for phase in phases)
            print(f"{name + ' (outage)' * phases[0].is_outage:<52} {len(phases):>5} "
                  f"{delays[len(delays) // 2]:>9.3f} {delays[-1]:>9.3f} {error_count:>14}")
        print(", ".join(f"{kind} {outcome}: {count}"
                        for (kind, outcome), count in sorted(self.outcome_counts.items())))
