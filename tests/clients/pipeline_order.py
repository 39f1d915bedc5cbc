"""Usage: pipeline_order.py MODE PORT. See test_pipeline_order.py."""

import itertools
import json
import logging
import select
import sys
import time

import redis

KEY_COUNT = 200
STABLE_KEY_COUNT = 300


def check_round(client, key_generation, round_index, report):
    keys = [f"{{{index}}}{key_generation}" for index in range(KEY_COUNT)]
    expected_replies = []
    pipeline = client.pipeline(transaction=False)
    for key in keys:
        value = f"{key}:{round_index}"
        pipeline.set(key, value).get(key)
        expected_replies += [True, value]
    for key in keys:
        pipeline.delete(key)
    replies = pipeline.execute()
    if replies != expected_replies + [1] * KEY_COUNT:
        report["wrong_sequences"].append(replies)
    key_count = len(set(client.scan_iter("stable*", count=50)))
    if key_count != STABLE_KEY_COUNT:
        report["incomplete_scans"].append(key_count)


def make_report():
    return {"errors": [], "wrong_sequences": [], "incomplete_scans": []}


def main():
    logging.disable(logging.ERROR)
    mode, port = sys.argv[1:]
    client_class = redis.RedisCluster if mode == "cluster" else redis.Redis
    client = client_class("127.0.0.1", int(port), decode_responses=True)
    report = make_report()
    key_generation = 0
    for round_index in itertools.count():
        has_request = select.select([sys.stdin], [], [], 0)[0]
        try:
            check_round(client, key_generation, round_index, report)
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            report["errors"].append(str(error))
            key_generation += 1  # A failed write may still take effect.
            time.sleep(0.1)
            continue
        if has_request:
            if not sys.stdin.readline():
                return
            print(json.dumps(report), flush=True)
            report = make_report()


if __name__ == "__main__":
    main()
