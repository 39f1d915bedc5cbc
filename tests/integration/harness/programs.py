"""Runs the project's programs, and polls for conditions."""

import os
import pathlib
import subprocess
import time

REPOSITORY = pathlib.Path(__file__).resolve().parents[3]
KIB = 1024
MIB = 1024 * KIB
MAX_KEY_BYTES = KIB
MAX_VALUE_BYTES = MIB
MAX_REQUEST_BYTES = 4 * MIB
MAX_BATCH_KEYS = 65536

# Ends a test that hangs. It is far above any expected duration, so it asserts nothing about speed.
TIMEOUT_SECONDS = 120


def wait_until(condition):
    """Polls `condition` until it returns a true value, and returns that value."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, f"condition still false after {TIMEOUT_SECONDS} s"
        time.sleep(0.05)
    return result


class Programs:
    """Runs commands with `bin_directory` first in PATH and without inherited secrets."""

    def __init__(self, bin_directory):
        self.environment = {
            name: value for name, value in os.environ.items() if not name.startswith("SLOTKV_")
        }
        self.environment["PATH"] = f"{bin_directory}:{os.environ['PATH']}"
        self._processes = []

    def start_process(self, *command, environment=None):
        """Starts `command` with pipes for its standard streams, and adds `environment`."""
        process = subprocess.Popen(
            [str(argument) for argument in command],
            env=self.environment | (environment or {}),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        self._processes.append(process)
        return process

    def run_command(self, *command, stdin=b"", environment=None, **expectations):
        """Runs `command` to its end. See finish_process()."""
        process = self.start_process(*command, environment=environment)
        return finish_process(process, stdin=stdin, **expectations)

    def get_error(self, *command, **options):
        """Returns the standard error of `command`, which must exit with status 1."""
        return self.run_command(*command, expected_status=1, **options).stderr

    def kill_remaining_processes(self):
        for process in self._processes:
            if process.poll() is None:
                process.kill()
                process.communicate()


def finish_process(process, stdin=b"", expected_status=0, timeout_seconds=3 * TIMEOUT_SECONDS):
    """Waits for `process` and checks its status. The result's stdout is bytes; stderr is text."""
    stdout, stderr = process.communicate(stdin, timeout_seconds)
    stderr = stderr.decode(errors="replace")
    assert process.returncode == expected_status, (
        f"{process.args} exited with {process.returncode}, expected {expected_status}\n"
        f"{stdout[-3000:].decode(errors='replace')}\n{stderr[-3000:]}"
    )
    return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)


def format_flags(**values):
    """Returns ["--key-count=5"] for key_count=5."""
    return [f"--{name.replace('_', '-')}={value}" for name, value in values.items()]
