"""Usage: python stall.py PORT WRITE_COUNT. The same as stall.js, for redis-py."""

import sys

import redis

pipeline = redis.Redis("127.0.0.1", int(sys.argv[1])).pipeline(transaction=False)
for index in range(int(sys.argv[2])):
    pipeline.set(f"{{tag}}{index}", "value")
for _ in range(8000):
    pipeline.echo(bytes(4096))
print(pipeline.execute(raise_on_error=False).count(True))
