# Depends on timing
# Requires: NUMPY2_PYTHON
"""While a stopping node waits for one long redis-py pipeline, other clients' writes hang.

A second redis-py client of that node sends one SET at a time. Both use HAProxy.
With --control, no pipeline runs.
"""

import multiprocessing
import os
import signal
import time

import redis

from harness import IS_CONTROL, Cluster, run_test

WRITE_COUNT = int(os.environ.get("WRITE_COUNT", 1_500_000))
MAX_LATENCY_SECONDS = 10


def connect_to_node(port, name):
    while True:
        client = redis.Redis("127.0.0.1", port)
        if client.execute_command("CLUSTER", "MYID") == name:
            return client
        client.close()


def load_keys(client, *_):
    pipeline = client.pipeline(transaction=False)
    for index in range(WRITE_COUNT):
        pipeline.set(f"key{index % 20_000}", index)
    pipeline.execute(raise_on_error=False)


def write_keys(client, stop_event, queue):
    max_latency, index = 0, 0
    while not stop_event.wait(0.05):
        start_time, index = time.monotonic(), index + 1
        try:
            client.set("single", index)
        except redis.RedisError as error:
            print(f"the single SET failed: {error!r}")
        max_latency = max(max_latency, time.monotonic() - start_time)
    queue.put(max_latency)


def check_write_latency():
    with Cluster() as cluster:
        port, name = cluster.start_haproxy(), cluster.execute_command(0, "CLUSTER", "MYID")
        stop_event = multiprocessing.Event()
        functions = [write_keys] + [load_keys] * (not IS_CONTROL)
        queues = [multiprocessing.Queue() for _ in functions]
        for function, queue in zip(functions, queues):
            multiprocessing.Process(
                target=lambda: function(connect_to_node(port, name), stop_event, queue), daemon=True
            ).start()
            time.sleep(0.3)
        deadline = time.monotonic() + 60
        while not IS_CONTROL and not cluster.execute_command(1, "EXISTS", "key1000"):
            if time.monotonic() > deadline:
                raise RuntimeError("the pipeline has not started in 60 s")
            time.sleep(0.05)
        start_time = time.monotonic()
        cluster.stop_node(0, signal.SIGTERM)
        stop_seconds = time.monotonic() - start_time
        stop_event.set()
        max_latency = queues[0].get(timeout=60)
        return (
            max_latency < MAX_LATENCY_SECONDS,
            (
                f"the stop took {stop_seconds:.1f} s; the other client's slowest SET took "
                f"{max_latency:.1f} s"
            ),
        )


run_test(check_write_latency)
