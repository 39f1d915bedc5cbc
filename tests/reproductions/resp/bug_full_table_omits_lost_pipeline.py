# Depends on timing
"""The resend of a lost pipeline revives deleted keys if an idle pool has sent longer ones before.

With --control, the pool sends nothing.
"""

import socket
import struct
import time

from harness import IS_CONTROL, Cluster, RespError, run_test

WRITE_COUNT = 200
PIECE_LENGTH = 2
POOL_SIZE = 150
POOL_WRITE_COUNT = 250


def check_deleted_keys():
    with Cluster(memory="64MiB") as cluster:
        keys = [f"key{index}" for index in range(WRITE_COUNT)]
        writes = [("SET", key, "v" * 500) for key in keys]
        pool = [cluster.connect(index % 3) for index in range(POOL_SIZE)]
        for number, connection in enumerate([] if IS_CONTROL else pool):
            connection.execute_pipeline(
                [("SET", f"pool{number}:{index}", "v") for index in range(POOL_WRITE_COUNT)]
            )
        writer, observer = cluster.connect(0), cluster.connect(1)
        for begin in range(0, WRITE_COUNT, PIECE_LENGTH):
            writer.send_commands(writes[begin:begin + PIECE_LENGTH])
            time.sleep(0.05)
        writer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        writer.close()
        deadline = time.monotonic() + 50  # The guard keeps a lost pipeline for 60 s.
        time.sleep(0.5)
        if observer.execute_pipeline([("DEL", key) for key in keys[:100]]) != [1] * 100:
            raise RuntimeError("a DEL has failed")
        time.sleep(2)
        replies = cluster.connect(1).execute_pipeline(writes)
        if time.monotonic() > deadline:
            raise RuntimeError("the resend came over 50 s after the reset")
        revived_count = sum(observer.execute_pipeline([("EXISTS", key) for key in keys[:100]]))
        error_count = sum(isinstance(reply, RespError) for reply in replies)
        return revived_count == 0, (
            f"{revived_count} of 100 deleted keys exist again; {error_count} errors"
        )


run_test(check_deleted_keys)
