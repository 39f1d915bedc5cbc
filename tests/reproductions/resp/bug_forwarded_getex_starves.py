# Depends on timing
"""Concurrent forwarded GETEX commands of one large value starve each other, and get UNAVAILABLE.

There is no fault. With --control, the clients connect to the slot's leader.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, RespError, run_test

CLIENT_COUNT = 64
VALUE_BYTES = 100_000
DURATION_SECONDS = 20


def check_commands():
    with Cluster(memory="512MiB", cores=2, disk="2GiB") as cluster:
        key = cluster.find_tags(0)[0] + "model"
        cluster.execute_command(0, "SET", key, b"v" * VALUE_BYTES)
        end_time = time.monotonic() + DURATION_SECONDS

        def send_commands(_):
            connection = cluster.connect(0 if IS_CONTROL else 1, timeout=60)
            results = []
            while (start_time := time.monotonic()) < end_time:
                reply = connection.execute_command("GETEX", key, "EX", 600)
                error = reply if isinstance(reply, RespError) else None
                results.append((time.monotonic() - start_time, error))
            return results

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            results = sum(executor.map(send_commands, range(CLIENT_COUNT)), [])
        errors = [error for _, error in results if error is not None]
        latencies = sorted(latency for latency, _ in results)
        return (
            not errors,
            (
                f"{len(errors)} of {len(results)} commands failed; median latency "
                f"{latencies[len(latencies) // 2]:.2f} s, maximum {latencies[-1]:.1f} s; "
                f"first: {errors[:1]}"
            ),
        )


run_test(check_commands)
