"""Usage: redis_py_counters.py PORT. See test_cluster_clients.py."""

import contextlib
import select
import sys
import time

import redis

KEY_COUNT = 200
ERRORS = (redis.RedisError, redis.exceptions.RedisClusterException)


def increment_counter(client, key, count):
    """Raises the counter from `count`, and returns once the new value is visible."""
    condition = ["IFEQ", count, "KEEPTTL"] if count else ["NX", "EX", 10_000]
    while True:
        is_acknowledged = False
        with contextlib.suppress(*ERRORS):
            is_acknowledged = client.execute_command("SET", key, count + 1, *condition)
        try:
            value = int(client.get(key) or 0)
            assert value == count + 1 or (value == count and not is_acknowledged), (key, value)
            if value == count + 1:
                assert client.ttl(key) > 0
                assert client.get(f"brief-{key}-{count - 1}") is None
                client.set(f"brief-{key}-{count}", "value", px=1)
                return
        except ERRORS:
            time.sleep(0.05)


def main():
    client = redis.RedisCluster("127.0.0.1", int(sys.argv[1]), socket_timeout=5)
    count = 0
    while True:
        has_request = select.select([sys.stdin], [], [], 0)[0]
        if has_request and not sys.stdin.readline():
            return
        for index in range(KEY_COUNT):
            increment_counter(client, f"redis-py-{index}", count)
        count += 1
        time.sleep(0.002)
        if has_request:
            print(count, flush=True)


if __name__ == "__main__":
    main()
