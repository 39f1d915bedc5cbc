"""Runs slotkv-bench."""

import json
import signal
import subprocess
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from benchmarks.environment import BenchmarkError, pin_command, read_steal_seconds, run_command
from benchmarks.servers import format_flags

WORKLOAD_DIRECTORY = Path(__file__).parent / "workloads"
WRONG_ANSWER_STATUS = 1
REQUESTS_FAILED_STATUS = 3

Report = dict[str, Any]


@dataclass(frozen=True)
class Generator:
    """One workload against one server. Options are the keys of a workload file."""

    program: str
    workload: str
    options: Mapping[str, Any]
    spare_cpus: tuple[int, ...] = ()

    def override(self, **options: object) -> "Generator":
        return replace(self, options={**self.options, **options})

    def reverse_cpus(self) -> "Generator":
        """Returns a generator whose first threads run on other CPUs than those of this one."""
        return self.override(cpus=",".join(reversed(self.options["cpus"].split(","))))

    def halve_threads(self) -> "Generator":
        """Returns a generator with the same connections and batches in flight on half the CPUs."""
        return self.override(threads=self.options["threads"] // 2, depth=2 * self.options["depth"],
                             connections=2 * self.options["connections"])

    def build_command(self, subcommand: str) -> list[str]:
        flags = format_flags({key.replace("_", "-"): value for key, value in self.options.items()})
        command = [self.program, subcommand, str(WORKLOAD_DIRECTORY / f"{self.workload}.toml"),
                   "--json", *flags]
        return pin_command(command, self.spare_cpus)

    def execute(self, subcommand: str, **options: object) -> Report:
        """Returns the report. Failed requests are an error only in a load, verify or delete."""
        statuses = [0, WRONG_ANSWER_STATUS]
        if subcommand in ("run", "search"):
            statuses.append(REQUESTS_FAILED_STATUS)
        first_steal_seconds = read_steal_seconds()
        report = parse_report(run_command(self.override(**options).build_command(subcommand),
                                          statuses))
        return report | {"steal_seconds": read_steal_seconds() - first_steal_seconds}

    def run_during(self, action: Callable[[], object]) -> Report:
        """Runs the workload while `action` runs, and for at least one second."""
        warmup_seconds = 1
        command = self.override(warmup_seconds=warmup_seconds,
                                duration_seconds=86_400).build_command("run")
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                time.sleep(warmup_seconds + 0.5)
                earliest_end = time.monotonic() + 1
                action()
                time.sleep(max(0, earliest_end - time.monotonic()))
            finally:
                process.send_signal(signal.SIGINT)
                output = process.communicate()[0]
        if process.returncode not in (0, WRONG_ANSWER_STATUS, REQUESTS_FAILED_STATUS):
            raise BenchmarkError(f"slotkv-bench run exited with status {process.returncode}")
        return parse_report(output)


def parse_report(output: str) -> Report:
    """Raises BenchmarkError if the report, or any trial of a search, has a wrong answer."""
    report: Report = json.loads(output)
    for run in [report, report.get("peak") or {}, *report.get("trials", [])]:
        if run.get("wrong_answers"):
            examples = "\n".join(run["wrong_answer_examples"])
            raise BenchmarkError(f"wrong answers: {run['wrong_answers']}\n{examples}")
    return report
