"""Legal requests succeed on a healthy cluster, within its memory."""

import time

from harness.programs import MIB


def test_smallest_node_accepts_4096_clients(cluster):
    cluster.create(cores=1, memory=48 * MIB, server_option="max_connections=4096")
    assert cluster.connect_to_node().info()["maxclients"] == 4096


def test_busy_time_excludes_the_time_before_the_start(cluster):
    start_time = time.monotonic()
    cluster.create()
    busy_us = cluster.connect_to_node().info("clients")["core0"]["busy_us"]
    assert busy_us <= (time.monotonic() - start_time) * 1e6
