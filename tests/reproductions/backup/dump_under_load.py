"""A dump does not finish beside the brief's write load per node and lookups from flash.

Each of three nodes logs UPDATE_RATE * 512 bytes per second, which is half of the documented
limit of 32 MiB/s. The control runs the same dump beside the lookups alone.
"""

import os
import re
import subprocess
import time
from pathlib import Path

from harness import (
    BIN_DIRECTORY,
    IS_CONTROL,
    WORK_DIRECTORY,
    Cluster,
    log_message,
    run_test,
    start_process,
    wait_for_command,
)

KEY_COUNT = 800_000
LOOKUP_RATE = 30_000
UPDATE_RATE = 32_000
WARM_UP_DURATION = 12  # The cleaner starts meanwhile.
DUMP_TIMEOUT = 90
# Beside the lookups alone, the dump yields to them, and needs up to about DUMP_TIMEOUT.
MIN_PROGRESS_PERCENT = 25


def read_cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def test_dump_finishes_under_load():
    cluster = Cluster(memory="128MiB", disk="900MiB")
    bench = BIN_DIRECTORY / "slotkv-bench"
    flags = ["--seed", cluster.get_seed(), "--key-count", str(KEY_COUNT)]
    subprocess.run([bench, "load", *flags], capture_output=True, check=True)
    generator = start_process(
        [
            bench,
            "run",
            *flags,
            "--rate",
            LOOKUP_RATE,
            "--zipf-exponent",
            0,
            "--allow-errors",
            "--lookups-per-update",
            "inf" if IS_CONTROL else LOOKUP_RATE / UPDATE_RATE,
            "--duration-seconds",
            1000,
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(WARM_UP_DURATION)

    start_time = time.monotonic()
    start_cpu_seconds = [read_cpu_seconds(node) for node in cluster.nodes.values()]
    process = cluster.start_command("dump", WORK_DIRECTORY / "all.dump")
    try:
        process.wait(DUMP_TIMEOUT)
    except subprocess.TimeoutExpired:
        process.kill()
    exit_code, output = wait_for_command(process)
    duration = time.monotonic() - start_time
    cpu_percents = [
        round(100 * (read_cpu_seconds(node) - start) / duration)
        for node, start in zip(cluster.nodes.values(), start_cpu_seconds)
    ]
    log_message(f"the dump ran for {duration:.1f} s; the nodes used {cpu_percents}% of a core")
    if generator.poll() is not None:
        raise RuntimeError(f"slotkv-bench has exited with {generator.returncode}")
    percents = [float(text) for text in re.findall(r"\(([0-9.]+)%\)", output)]
    if exit_code == 0 or (exit_code < 0 and percents and percents[-1] >= MIN_PROGRESS_PERCENT):
        return None
    return (
        f"a dump of {KEY_COUNT} keys beside {UPDATE_RATE} updates/s is unfinished after "
        f"{duration:.0f} s; its progress in percent was {percents}, and it exited with "
        f"{exit_code}"
    )


run_test(test_dump_finishes_under_load)
