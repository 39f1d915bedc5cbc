"""Behind HAProxy, a periodic job fails every time once its period exceeds the idle timeout.

The job acquires and releases a lock over one redis-py pool. With --control, HAProxy's idle timeout
is longer than the period.
"""

import time

import redis

from harness import IS_CONTROL, Cluster, run_test

IDLE_TIMEOUT_SECONDS = 50 if IS_CONTROL else 2
PERIOD_SECONDS = 3
ROUND_COUNT = 8


def check_periodic_job():
    with Cluster() as cluster:
        port = cluster.start_haproxy(
            f"timeout client {IDLE_TIMEOUT_SECONDS}s\n  timeout server {IDLE_TIMEOUT_SECONDS}s"
        )
        client = redis.Redis("127.0.0.1", port)
        errors = []
        for _ in range(ROUND_COUNT):
            try:
                if not client.set("lock", 1, nx=True):
                    raise RuntimeError("the lock is not free")
                client.delete("lock")
            except redis.ResponseError as error:
                errors.append(str(error))
            time.sleep(PERIOD_SECONDS)
        return (
            not errors,
            (
                f"{len(errors)} of {ROUND_COUNT} runs of the job failed although it "
                f"had read every reply; first: {errors[:1]}"
            ),
        )


run_test(check_periodic_job)
