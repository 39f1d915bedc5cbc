# Depends on timing
"""Beside a full-speed writer on a saturated processor, a dump takes many times as long.

The nodes and the writer share one processor. The first dump runs there beside a full-speed reader,
and so does the control's second one.
"""

import os
import subprocess
import time

from harness import (
    BIN_DIRECTORY,
    IS_CONTROL,
    WORK_DIRECTORY,
    Cluster,
    log_message,
    run_test,
    start_process,
)

KEY_COUNT = 100_000
MAX_SLOWDOWN = 3
WARM_UP_SECONDS = 2


def check_dump_duration():
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    cluster = Cluster()
    bench = BIN_DIRECTORY / "slotkv-bench"
    flags = ["--seed", cluster.get_seed(), "--key-count", str(KEY_COUNT)]
    subprocess.run([bench, "load", *flags], capture_output=True, check=True, timeout=100)

    def measure_dump(name, lookups_per_update, timeout):
        generator = start_process(
            [bench, "run", *flags, "--allow-errors", "--allow-missing=true", "--zipf-exponent=0",
             "--depth=32",
             f"--lookups-per-update={lookups_per_update}", "--duration-seconds=1000"],
            stdout=subprocess.DEVNULL,
        )
        time.sleep(WARM_UP_SECONDS)
        start_time = time.monotonic()
        cluster.check_command("dump", WORK_DIRECTORY / name, timeout=timeout)
        if generator.poll() is not None:
            raise RuntimeError(f"slotkv-bench has exited with {generator.returncode}")
        generator.kill()
        return time.monotonic() - start_time

    base_duration = measure_dump("first.dump", "inf", timeout=60)
    timeout = MAX_SLOWDOWN * base_duration
    try:
        duration = measure_dump("second.dump", "inf" if IS_CONTROL else 0, timeout)
    except subprocess.TimeoutExpired:
        return f"a dump is unfinished after {timeout:.1f} s; the first took {base_duration:.1f} s"
    log_message(f"the dumps took {base_duration:.1f} and {duration:.1f} s")
    return None


run_test(check_dump_duration)
