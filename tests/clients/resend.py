"""Usage: python resend.py cluster|standalone PORT. The same as resend.js, for redis-py."""

import sys

import redis

client_class = redis.RedisCluster if sys.argv[1] == "cluster" else redis.Redis
client = client_class("127.0.0.1", int(sys.argv[2]))
client.get("key")
print("connected", flush=True)
sys.stdin.readline()
try:
    print("OK" if client.set("key", "value") else "nil")
except redis.RedisError as error:
    print(f"error: {error}")
