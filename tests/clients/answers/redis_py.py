"""Usage: redis_py.py MODE PORT PREFIX. See test_complete_answers.py."""

import sys

import redis

KEY_COUNT = 300


def main():
    mode, port, prefix = sys.argv[1:]
    client = redis.RedisCluster("127.0.0.1", int(port), decode_responses=True,
                                read_from_replicas=mode == "replica")
    keys = [f"{prefix}{index}" for index in range(KEY_COUNT)]
    pipeline = client.pipeline()
    for key in keys:
        pipeline.set(key, key).get(key)
    pipelined_values = pipeline.execute()[1::2]
    print(*map(client.get, keys))
    print(*pipelined_values)
    print(*client.scan_iter(f"{prefix}*"))


if __name__ == "__main__":
    main()
