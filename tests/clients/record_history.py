"""Usage: python record_history.py cluster|standalone PORT HISTORY_PATH.

Records random commands of redis-py, with its default resends, until its standard input ends.
"""

import itertools
import json
import os
import random
import select
import sys
import time

import redis

KEY_COUNT = 8
KEY_LIFETIME_NS = 10**10  # Bounds the unknown outcomes of a key, and so the checker's search.

mode, port, history_path = sys.argv[1:]
ca_path = os.environ.get("SLOTKV_TLS_CA_FILE")
client = (redis.RedisCluster if mode == "cluster" else redis.Redis)(
    "127.0.0.1", int(port), password=os.environ.get("SLOTKV_PASSWORD"),
    **({"ssl": True, "ssl_ca_certs": ca_path} if ca_path else {}))
with open(history_path, "w") as history:
    for index in itertools.count():
        if select.select([sys.stdin], [], [], 0.01)[0]:
            break
        start_time = time.monotonic_ns()
        kind = random.choice(("get", "get", "put", "put", "delete"))
        period = start_time // KEY_LIFETIME_NS - random.randrange(2)
        key = f"stock:{period}:{random.randrange(KEY_COUNT)}"
        operation = {"key": key, "type": kind, "start": start_time, "outcome": "ok"}
        try:
            if kind == "get":
                value = client.get(key)
                operation["value"] = value and value.decode()
            elif kind == "put":
                operation["value"] = f"{os.getpid()}-{index}"
                client.set(key, operation["value"])
            else:
                client.delete(key)
        except Exception as error:  # redis-py 4.3 raises several unrelated types.
            operation |= {"outcome": "unknown", "error": str(error)}
        print(json.dumps(operation | {"end": time.monotonic_ns()}), file=history)
