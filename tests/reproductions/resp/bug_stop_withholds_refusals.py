# Depends on timing
# Requires: NUMPY2_PYTHON
"""A stopping node withholds the last refusals of a slow redis-py pipeline, and closes the
connection.

The resend revives deleted keys. The client pauses 5 ms between its 6 KB writes to the socket. With
--control, it does not pause.
"""

import multiprocessing
import os
import signal
import time

import redis

from harness import IS_CONTROL, Cluster, run_test

WRITE_COUNT = int(os.environ.get("WRITE_COUNT", 45_000))
VALUE_BYTES = int(os.environ.get("VALUE_BYTES", 200))
STOP_INDEX = int(os.environ.get("STOP_INDEX", 15_000))
DELETED_COUNT = 100


def wait_for_key(connection, key, timeout=90):
    deadline = time.monotonic() + timeout
    while not connection.execute_command("EXISTS", key):
        if time.monotonic() > deadline:
            raise RuntimeError(f"{key} is absent after {timeout} s")
        time.sleep(0.005)


class SlowConnection(redis.Connection):
    def send_packed_command(self, command, check_health=True):
        for chunk in command:
            super().send_packed_command([chunk], check_health)
            time.sleep(0 if IS_CONTROL else 0.005)


def load_keys(port, queue):
    client = redis.Redis("127.0.0.1", port)
    client.connection_pool.connection_class = SlowConnection
    queue.put(client.execute_command("CLUSTER", "MYID"))
    pipeline = client.pipeline(transaction=False)
    for index in range(WRITE_COUNT):
        pipeline.set(f"key{index}", "v" * VALUE_BYTES)
    replies = pipeline.execute(raise_on_error=False)
    queue.put(sum(reply is not True for reply in replies))


def check_deleted_keys():
    with Cluster() as cluster:
        queue = multiprocessing.Queue()
        loader = multiprocessing.Process(
            target=load_keys, args=(cluster.start_haproxy(), queue), daemon=True
        )
        loader.start()
        name = queue.get(timeout=20)
        node = next(
            node
            for node in cluster.nodes
            if cluster.execute_command(node, "CLUSTER", "MYID") == name
        )
        connection = cluster.connect((node + 1) % 3)
        keys = [f"key{index}" for index in range(DELETED_COUNT)]
        for key in keys:
            wait_for_key(connection, key)
        if connection.execute_pipeline([("DEL", key) for key in keys]) != [1] * DELETED_COUNT:
            raise RuntimeError("a DEL has failed")
        wait_for_key(connection, f"key{STOP_INDEX}")
        if not IS_CONTROL and not queue.empty():
            raise RuntimeError("the pipeline has ended before the trigger")
        start_time = time.monotonic()
        cluster.stop_node(node, signal.SIGTERM)
        stop_seconds = time.monotonic() - start_time
        while loader.is_alive() and not connection.execute_command("EXISTS", keys[-1]):
            time.sleep(0.2)
        revived_count = sum(connection.execute_pipeline([("EXISTS", key) for key in keys]))
        return revived_count == 0, (
            f"the stop took {stop_seconds:.1f} s; {revived_count} of {DELETED_COUNT} deleted keys "
            "exist again"
            + ("" if loader.is_alive() else f"; {queue.get(timeout=5)} errors")
        )


run_test(check_deleted_keys)
