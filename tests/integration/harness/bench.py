"""Runs slotkv-bench, which verifies every answer against the history in its state file."""

import json

from harness.programs import REPOSITORY, TIMEOUT_SECONDS, finish_process, format_flags


class Bench:
    """One set of keys. `settings` override the keys of the workload file in every command."""

    def __init__(self, cluster, workload_name, **settings):
        self._programs = cluster.programs
        self._workload_path = REPOSITORY / "benchmarks" / "workloads" / f"{workload_name}.toml"
        # A closed loop and a long timeout make the result independent of the machine's speed.
        self._settings = {
            "seed": cluster.seed,
            "state": cluster.directory / f"keys-{settings.get('key_set', 0)}.state",
            "rate": 0,
            "depth": 32,
            "warmup_seconds": 0,
            "timeout_seconds": TIMEOUT_SECONDS,
        } | settings

    def copy_for_cluster(self, cluster):
        """Returns a Bench with the same keys and state, for the current seed of `cluster`."""
        return Bench(cluster, self._workload_path.stem, **(self._settings | {"seed": cluster.seed}))

    def start_command(self, command, *arguments, **settings):
        flags = format_flags(**(self._settings | settings))
        return self._programs.start_process(
            "slotkv-bench", command, self._workload_path, "--json", *arguments, *flags
        )

    def run_command(self, command, *arguments, **settings):
        process = self.start_command(command, *arguments, **settings)
        return read_report(process, settings.get("duration_seconds", 0))


def read_report(process, duration_seconds=0):
    """Waits for the slotkv-bench `process`, and returns its report, which has no wrong answer."""
    result = finish_process(process, timeout_seconds=duration_seconds + 10 * TIMEOUT_SECONDS)
    report = json.loads(result.stdout)
    assert report["wrong_answers"] == {}
    return report
