"""Runs the scripts of open bugs, each of which is expected to show its bug.

A script exits with 0 if the promise holds, 1 if it is broken, and 2 if its set-up has failed. With
--control, it omits the trigger. Once a bug is fixed, a test of its cause replaces its script.
"""

import os
import pathlib
import signal
import subprocess
import sys

import pytest

from harness.known_bugs import KnownBugError, mark_known_bug
from harness.ports import reserve_port_block
from harness.programs import REPOSITORY

CPU_COUNT = 4
PORT_COUNT = 200
TIMEOUT_SECONDS = 900
# A script with this line may miss its bug, or its trigger, on a machine of another speed.
TIMING_MARK = "# Depends on timing\n"
# A script with this line needs the Python of `make test-clients`.
FRAMEWORKS_MARK = "# Requires: NUMPY2_PYTHON\n"


def list_scripts():
    paths = sorted(pathlib.Path(__file__).parent.glob("*/bug_*.py"))
    return [pytest.param(path, id=path.stem.removeprefix("bug_"), marks=mark_known_bug(
        path.parent.name, strict=TIMING_MARK not in path.read_text())) for path in paths]


def select_cpus():
    """Returns processors that no other worker of pytest-xdist uses, if there are enough."""
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    cpus = sorted(os.sched_getaffinity(0))
    return cpus[worker_index * CPU_COUNT:][:CPU_COUNT] or cpus


@pytest.mark.parametrize("script", list_scripts())
def test_promise_holds(pytestconfig, python_environment, tmp_path, script):
    python = (REPOSITORY / "build/numpy2/bin/python" if FRAMEWORKS_MARK in script.read_text()
              else sys.executable)
    command = ["taskset", "--cpu-list", ",".join(map(str, select_cpus())), python, "-B", script]
    port_range = map(int, pytestconfig.getoption("--port-range").split("-"))
    log_path = tmp_path / "log"
    with reserve_port_block(*port_range, PORT_COUNT) as port, log_path.open("w") as log:
        environment = os.environ | python_environment | {
            "BASE_PORT": str(port), "OMP_NUM_THREADS": "1",
            "SLOTKV_BIN": os.path.abspath(pytestconfig.getoption("--bin-directory")),
            "VALKEY_PREFIX": str(REPOSITORY / "build/valkey"),
            "NODE_PATH": str(REPOSITORY / "build/clients/node_modules")}
        process = subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log,
                                   stderr=log, start_new_session=True)
        try:
            process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
    output = log_path.read_text(errors="replace")
    # Python also exits with 1 if it cannot import the script's harness.
    if process.returncode == 1 and "BROKEN" in output:
        raise KnownBugError(output.splitlines()[-1])
    if process.returncode == 2 and TIMING_MARK in script.read_text():
        pytest.skip(f"the trigger was not reached: {output.splitlines()[-1]}")
    assert process.returncode == 0, output[-5000:]
