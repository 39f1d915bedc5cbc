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


def check_round(client, round_index, report):
    keys = [f"{{{index}}}{round_index}" for index in range(KEY_COUNT)]
    pipeline = client.pipeline(transaction=False)
    for key in keys:
        pipeline.set(key, "value").get(key)
    for key in keys:
        pipeline.delete(key)
    replies = pipeline.execute()
    if replies != [True, "value"] * KEY_COUNT + [1] * KEY_COUNT:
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
    for round_index in itertools.count():
        has_request = select.select([sys.stdin], [], [], 0)[0]
        try:
            check_round(client, round_index, report)
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            report["errors"].append(str(error))
            time.sleep(0.1)
            continue
        if has_request:
            if not sys.stdin.readline():
                return
            print(json.dumps(report), flush=True)
            report = make_report()


if __name__ == "__main__":
    main()
