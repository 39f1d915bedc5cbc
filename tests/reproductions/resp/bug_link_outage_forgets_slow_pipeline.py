# Depends on timing
# Requires: NUMPY2_PYTHON
"""The resend of a slowly sent redis-py pipeline revives deleted keys after a link outage of 3 s.

The client pauses 10 ms between its writes to the socket. A proxy stops forwarding for 3 s, and then
resets both connections. With --control, it resets them without the outage.
"""

import multiprocessing
import select
import socket
import struct
import threading
import time

import redis

from harness import BASE_PORT, IS_CONTROL, Cluster, run_test

PROXY_PORT = BASE_PORT + 30
VALUE_BYTES = 2900
WRITE_COUNT = 1500
FORWARDED_BYTES = 600 * VALUE_BYTES
OUTAGE_SECONDS = 3
DELETED_COUNT = 100


class SlowConnection(redis.Connection):
    def send_packed_command(self, command, check_health=True):
        for chunk in command:
            super().send_packed_command([chunk], check_health)
            time.sleep(0.01)


def load_keys(queue):
    client = redis.Redis("127.0.0.1", PROXY_PORT)
    client.connection_pool.connection_class = SlowConnection
    pipeline = client.pipeline(transaction=False)
    for index in range(WRITE_COUNT):
        pipeline.set(f"key{index}", "v" * VALUE_BYTES)
    replies = pipeline.execute(raise_on_error=False)
    queue.put(sum(reply is not True for reply in replies))


def forward_bytes(client, server, max_bytes):
    while max_bytes > 0:
        for source in select.select([client, server], [], [])[0]:
            if not (data := source.recv(1 << 20)):
                return
            (server if source is client else client).sendall(data)
            max_bytes -= len(data)


def run_proxy(listener, has_deleted):
    client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", BASE_PORT))
    forward_bytes(client, server, FORWARDED_BYTES)
    time.sleep(0 if IS_CONTROL else OUTAGE_SECONDS)
    for connection in (server, client):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.close()
    has_deleted.wait()
    client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", BASE_PORT))
    forward_bytes(client, server, float("inf"))


def wait_for_key(connection, key, timeout=30):
    deadline = time.monotonic() + timeout
    while connection.execute_command("EXISTS", key) != 1:
        if time.monotonic() > deadline:
            raise RuntimeError(f"{key} is absent after {timeout} s")
        time.sleep(0.02)


def check_deleted_keys():
    with Cluster() as cluster, socket.create_server(("127.0.0.1", PROXY_PORT)) as listener:
        queue, has_deleted = multiprocessing.Queue(), threading.Event()
        multiprocessing.Process(target=load_keys, args=(queue,), daemon=True).start()
        threading.Thread(target=run_proxy, args=(listener, has_deleted), daemon=True).start()
        connection = cluster.connect(1)
        keys = [f"key{index}" for index in range(DELETED_COUNT)]
        for key in keys:
            wait_for_key(connection, key)
        if connection.execute_pipeline([("DEL", key) for key in keys]) != [1] * DELETED_COUNT:
            raise RuntimeError("a DEL has failed")
        has_deleted.set()
        error_count = queue.get(timeout=90)
        revived_count = sum(connection.execute_pipeline([("EXISTS", key) for key in keys]))
        return revived_count == 0, (
            f"{revived_count} of {DELETED_COUNT} deleted keys exist again; {error_count} errors"
        )


run_test(check_deleted_keys)
