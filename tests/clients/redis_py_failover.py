"""Writes and reads a key with a cluster client of redis-py 7, for each line of input.

Usage: redis_py_failover.py synchronous|asyncio primary|replicas PORT
"""

import asyncio
import inspect
import sys

import redis.asyncio.cluster
import redis.cluster


async def get_result(result):
    return await result if inspect.isawaitable(result) else result


async def main(interface, read_target, port):
    module = redis.asyncio.cluster if interface == "asyncio" else redis.cluster
    strategy = redis.cluster.LoadBalancingStrategy.ROUND_ROBIN
    client = module.RedisCluster(
        "127.0.0.1", int(port),
        load_balancing_strategy=strategy if read_target == "replicas" else None)
    for line in sys.stdin:
        try:
            await get_result(client.set("key", line))
            assert await get_result(client.get("key")) == line.encode()
            assert len(client.get_primaries()) == 1
            print("OK", flush=True)
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            print(repr(error), flush=True)


asyncio.run(main(*sys.argv[1:]))
