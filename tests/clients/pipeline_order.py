"""Usage: pipeline_order.py PORT. See test_pipeline_order.py."""

import itertools
import logging
import select
import sys

import redis

KEYS = [f"key-{index}" for index in range(200)]

logging.disable(logging.ERROR)
client = redis.RedisCluster("127.0.0.1", int(sys.argv[1]))
for round_index in itertools.count():
    pipeline = client.pipeline()
    for key in KEYS:
        pipeline.set(key, round_index).get(key)
    for key in KEYS:
        pipeline.delete(key)
    assert pipeline.execute() == [True, b"%d" % round_index] * len(KEYS) + [1] * len(KEYS)
    if round_index == 0:
        print("started", flush=True)
    if select.select([sys.stdin], [], [], 0)[0]:
        break
