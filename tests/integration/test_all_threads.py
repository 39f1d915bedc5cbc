"""Keeps every kind of thread of a node busy at once, so that the sanitizer builds see races."""

import signal

import pytest

from harness.bench import Bench, read_report
from harness.monitoring import fetch_metrics, get_metrics_address
from harness.programs import wait_until
from harness.reload import reload_nodes

NODES = range(3)


@pytest.mark.smoke
def test_follower_reads_scans_scrapes_and_handshakes_run_together(cluster):
    cluster.programs.environment["SLOTKV_TLS_CA_FILE"] = str(cluster.directory / "tls" / "ca.pem")
    cluster.create(tls=True)
    cluster.wait_until_settled()
    options = cluster.get_client_options()
    stable_keys = {b"stable-%d" % index for index in range(50)}
    client = cluster.connect_to_cluster(**options)
    for key in stable_keys:
        assert client.set(key, "value")
    bench = Bench(cluster, "contended", key_count=2000, follower_reads="all")
    bench.run_command("load")
    load = bench.start_command("run", "--allow-errors", duration_seconds=3600)

    def get_follower_read_count(node):
        return cluster.connect_to_node(node, **options).info()["follower_reads"]

    for node in NODES:
        old_count = get_follower_read_count(node)
        reload_nodes(cluster)
        assert client.set(f"expiring-{node}", "value", px=1)
        assert set(client.scan_iter(match="stable-*", count=5000)) == stable_keys
        assert fetch_metrics(get_metrics_address(cluster, node))["slotkv_replicas"] == 16384
        wait_until(lambda: get_follower_read_count(node) > old_count)

    load.send_signal(signal.SIGINT)
    assert read_report(load)["updates"]["count"] > 0
    bench.run_command("verify")
