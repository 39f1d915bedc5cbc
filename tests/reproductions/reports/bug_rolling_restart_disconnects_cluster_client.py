# Requires: NUMPY2_PYTHON
"""A rolling restart in which each node gets a new address disconnects a redis-py cluster client.

The nodes restart one at a time, each after /restartable has passed on all nodes. The client is
busy throughout, and its primary restarts last. With --control, the nodes keep their addresses.
With --leaders, they get new addresses and have resp_topology = "leaders".
"""

import signal
import sys
import threading
import time

import redis.cluster

from harness import PodCluster, log_message, run_test

RECOVERY_TIMEOUT = 30


class Workload(threading.Thread):
    def __init__(self, client):
        super().__init__(daemon=True)
        self.client = client
        self.success_count, self.errors = 0, []

    def run(self):
        while True:
            key = f"key{self.success_count % 100}"
            try:
                self.client.set(key, time.monotonic_ns())
                self.client.get(key)
                self.success_count += 1
            except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
                self.errors.append(error)
                time.sleep(0.2)
            time.sleep(0.005)


def check_rolling_restart(is_control):
    options = {"resp_topology": "leaders"} if "--leaders" in sys.argv else {}
    with PodCluster(should_keep_addresses=is_control, **options) as cluster:
        client = redis.cluster.RedisCluster("127.0.0.1", cluster.service_port)
        primary_host = client.get_node_from_key("key0").host
        order = sorted(cluster.addresses, reverse=True)
        order.sort(key=lambda node: cluster.addresses[node] == primary_host)
        log_message(
            "redis-py", redis.__version__, "knows", [node.name for node in client.get_nodes()]
        )
        workload = Workload(client)
        workload.start()
        for node in order:
            time.sleep(1)
            cluster.stop_node(node, signal.SIGTERM)
            cluster.start_node(node)
            if not cluster.wait_until_settled():
                raise RuntimeError(f"node {node} did not rejoin: {cluster.read_log(node)}")
            log_message(
                f"node {node} runs at {cluster.addresses[node]};",
                f"{workload.success_count} successes, {len(workload.errors)} errors",
            )
        redis.cluster.RedisCluster("127.0.0.1", cluster.service_port).set("probe", "value")
        initial_count = workload.success_count
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while time.monotonic() < deadline:
            if workload.success_count > initial_count + 100:
                return None
            time.sleep(0.2)
        return (
            f"{workload.success_count - initial_count} commands succeeded in {RECOVERY_TIMEOUT} s"
            f" on a healthy cluster; the last of {len(workload.errors)} errors:"
            f" {workload.errors[-1]}"
        )


run_test(check_rolling_restart)
