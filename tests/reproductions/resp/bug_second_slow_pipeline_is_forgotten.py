# Depends on timing
# Requires: NUMPY2_PYTHON
"""The resend of a slowly sent redis-py pipeline that follows another one revives deleted keys.

The client pauses 30 ms between its writes to the socket, and the receiving node is killed. With
--control, the pipeline is the first of its connection.
"""

import multiprocessing
import time

import redis

from harness import IS_CONTROL, Cluster, run_test

VALUE_BYTES = 2900
WRITE_COUNT = 700
KILL_DELAY_SECONDS = 4
DELETED_COUNT = 50


class SlowConnection(redis.Connection):
    def send_packed_command(self, command, check_health=True):
        for chunk in command:
            super().send_packed_command([chunk], check_health)
            time.sleep(0.03)


def load_keys(port, queue):
    client = redis.Redis("127.0.0.1", port)
    client.connection_pool.connection_class = SlowConnection
    queue.put(client.execute_command("CLUSTER", "MYID"))
    pipeline = client.pipeline(transaction=False)
    if not IS_CONTROL:
        for index in range(100):
            pipeline.set(f"earlier{index}", "value")
        pipeline.execute()
    for index in range(WRITE_COUNT):
        pipeline.set(f"key{index}", "v" * VALUE_BYTES)
    replies = pipeline.execute(raise_on_error=False)
    queue.put(sum(reply is not True for reply in replies))


def wait_for_key(connection, key, timeout=30):
    deadline = time.monotonic() + timeout
    while connection.execute_command("EXISTS", key) != 1:
        if time.monotonic() > deadline:
            raise RuntimeError(f"{key} is absent after {timeout} s")
        time.sleep(0.02)


def check_deleted_keys():
    with Cluster() as cluster:
        queue = multiprocessing.Queue()
        multiprocessing.Process(
            target=load_keys, args=(cluster.start_haproxy(), queue), daemon=True
        ).start()
        name = queue.get(timeout=20)
        names = [cluster.execute_command(node, "CLUSTER", "MYID") for node in range(3)]
        node = names.index(name)
        connection = cluster.connect((node + 1) % 3)
        keys = [f"key{index}" for index in range(DELETED_COUNT)]
        for key in keys:
            wait_for_key(connection, key)
        if connection.execute_pipeline([("DEL", key) for key in keys]) != [1] * DELETED_COUNT:
            raise RuntimeError("a DEL has failed")
        time.sleep(KILL_DELAY_SECONDS)
        if connection.execute_command("EXISTS", f"key{WRITE_COUNT - 1}"):
            raise RuntimeError("the pipeline has ended before the kill")
        cluster.stop_node(node)
        error_count = queue.get(timeout=90)
        revived_count = sum(connection.execute_pipeline([("EXISTS", key) for key in keys]))
        return revived_count == 0, (
            f"{revived_count} of {DELETED_COUNT} deleted keys exist again; {error_count} errors"
        )


run_test(check_deleted_keys)
