"""The metrics, health checks, alert rules, dashboard, slow-request log and `slotkv top`."""

import contextlib
import json
import os
import pty
import re
import socket
import subprocess

import pytest
import redis
import redis.crc
from harness.monitoring import fetch_metrics, fetch_path, get_metrics_address
from harness.programs import KIB, MIB, REPOSITORY, TIMEOUT_SECONDS, wait_until

MONITORING_DIRECTORY = REPOSITORY / "packaging/monitoring"


@pytest.fixture
def address(shared_cluster):
    return get_metrics_address(shared_cluster, 0)


def read_repeatedly(client, key, count):
    pipeline = client.pipeline(transaction=False)
    for _ in range(count):
        pipeline.get(key)
    pipeline.execute()


def run_top(cluster, *arguments):
    return cluster.run_cli("top", "--interval=0.1", *arguments).stdout.decode()


def test_metrics_pass_promtool_and_hold_no_key(shared_cluster, address):
    shared_cluster.connect_to_cluster().set("confidential", "confidential")
    status, text = fetch_path(address, "/metrics")
    assert status == 200 and "confidential" not in text
    result = shared_cluster.programs.run_command(
        "promtool", "check", "metrics", stdin=text.encode()
    )
    assert (result.stdout, result.stderr) == (b"", "")


def test_metrics_count_requests_as_info_does(shared_cluster, address):
    client = shared_cluster.connect_to_node(0)
    key, absent_key, expiring_key = shared_cluster.list_keys_of_leader(0, 3, "counted")
    before = fetch_metrics(address)
    client.set(key, "value")
    read_repeatedly(client, key, 7)
    client.get(absent_key)
    after = fetch_metrics(address)
    increases = {name: value - before[name] for name, value in after.items()}
    assert increases["slotkv_read_keys_total"] == 8
    assert increases['slotkv_lookups_total{result="absent"}'] == 1
    count_name = 'slotkv_request_duration_seconds_count{{type="{}"}}'.format
    assert increases[count_name("write")] == 1
    assert increases[count_name("memory_read")] + increases[count_name("flash_read")] == 8
    assert after["slotkv_read_keys_total"] == client.info()["total_keys_read"]
    assert after['slotkv_cluster_slots{state="healthy"}'] == 16384
    client.set(expiring_key, "value", px=100)
    wait_until(lambda: fetch_metrics(address)["slotkv_expired_keys_total"] == 1)


def test_alert_rules_pass_their_tests_and_have_runbook_rows(programs):
    test_path = REPOSITORY / "tests/integration/alerts_test.yml"
    programs.run_command("promtool", "test", "rules", test_path)
    alerts = re.findall(r"alert: (\w+)", (MONITORING_DIRECTORY / "alerts.yml").read_text())
    for path in (test_path, REPOSITORY / "docs/operations.md"):
        assert set(re.findall(r"Slotkv[A-Z]\w+", path.read_text())) == set(alerts)


@pytest.mark.parametrize("name", ["alerts.yml", "dashboard.json"])
def test_every_selector_matches_a_metric(address, name):
    text = (MONITORING_DIRECTORY / name).read_text().replace('\\"', '"')
    selectors = re.findall(r"\b((?:slotkv|process)_\w+)(\{.*?\})?", text)
    assert len(selectors) > 20
    samples = fetch_metrics(address)
    for metric, matchers in selectors:
        labels = [sample[len(metric):] for sample in samples if sample.split("{")[0] == metric]
        assert labels, metric
        for label, values in re.findall(r'(\w+)(?:=~|!=|=)"([\w|]+)"', matchers):
            for value in values.split("|"):
                assert f'{label}="{value}"' in "".join(labels), (metric, label, value)


def test_invalid_http_requests_are_refused(address):
    assert fetch_path(address, "/")[0] == 404
    assert fetch_path(address, "/metrics", "POST")[0] == 405
    assert fetch_path(address, "/health?verbose", "HEAD") == (200, "")
    host, port = address.split(":")
    endless_header = b"GET /metrics HTTP/1.1\r\nName: " + b"x" * 16 * KIB
    for request in (b"GET /metr", b"\xff\x00\r\n\r\n", endless_header):
        with socket.create_connection((host, port), TIMEOUT_SECONDS) as connection:
            connection.sendall(request)
            with contextlib.suppress(ConnectionResetError):
                assert b"slotkv_" not in connection.makefile("rb").read()
    wait_until(lambda: fetch_path(address, "/restartable") == (200, "ok\n"))


def test_ratio_reaches_one_when_the_disk_refuses_puts(cluster):
    cluster.create(cores=1, disk="64MiB")
    cluster.wait_until_settled()
    client = cluster.connect_to_node(0)
    with pytest.raises(redis.ResponseError, match="DISKFULL"):
        for key in cluster.list_keys_of_leader(0, 1000):
            client.set(key, bytes(128 * KIB))
    address = get_metrics_address(cluster, 0)
    assert fetch_metrics(address)['slotkv_refusals_total{reason="disk_full"}'] == 1
    wait_until(lambda: fetch_metrics(address)["slotkv_fullest_partition_ratio"] > 0.95)
    assert fetch_metrics(address)["slotkv_fullest_index_ratio"] < 0.5


def test_health_checks_follow_a_rolling_restart(cluster):
    cluster.create()
    addresses = [get_metrics_address(cluster, node) for node in range(3)]
    cluster.kill_processes(2)
    wait_until(lambda: fetch_metrics(addresses[0])['slotkv_cluster_slots{state="degraded"}'] > 0)
    assert fetch_path(addresses[0], "/ready")[0] == 200
    assert fetch_path(addresses[0], "/restartable") == (503, "16384 slots are not healthy\n")
    wait_until(lambda: fetch_metrics(addresses[0])['slotkv_cluster_nodes{state="down"}'] == 1)

    cluster.kill_processes(3)  # Without etcd, the restarted node cannot register.
    cluster.run_local("start-node", "--node", 2)
    assert fetch_path(addresses[2], "/live")[0] == 200
    wait_until(lambda: fetch_path(addresses[2], "/health") == (
        503, "etcd is unavailable, so no slot can fail over\n"))
    status, text = fetch_path(addresses[2], "/ready")
    assert status == 503 and "register" in text
    assert fetch_metrics(addresses[2])["slotkv_ready"] == 0
    wait_until(lambda: "etcd is unavailable" in fetch_path(addresses[0], "/restartable")[1])

    cluster.run_local("start")
    wait_until(lambda: fetch_path(addresses[2], "/ready")[0] == 200)
    assert fetch_metrics(addresses[2])["slotkv_replicas"] == 16384
    wait_until(lambda: all(fetch_path(each, "/restartable")[0] == 200 for each in addresses))


def test_port_conflict_names_the_key(cluster):
    with socket.create_server(("127.0.0.2", cluster.base_port)):
        assert "metrics_listen: cannot listen" in cluster.create(expected_status=1).stderr


def test_slow_log_has_resp_and_native_requests(cluster):
    cluster.create(server_option="slow_request_threshold=0")
    cluster.wait_until_settled()
    client = cluster.connect_to_node(0, client_name="ranker")
    [key] = cluster.list_keys_of_leader(0, 1)
    client.set(key, "value")  # The first write can be held until the new leader has a lease.
    assert client.slowlog_reset()
    cluster.run_cli("put", key.decode(), "secret value")
    client.get(key)
    read, write = client.slowlog_get()
    assert write["command"] == b"SET " + key + b" (cause: commit)"
    assert read["command"].startswith(b"GET " + key) and read["id"] > write["id"]
    assert client.slowlog_len() == 2
    assert client.slowlog_reset()
    assert client.slowlog_get() == []


def test_top_shows_hot_key_and_survives_dead_node(cluster):
    cluster.create()
    cluster.wait_until_settled()
    client = cluster.connect_to_node(1)
    [key] = cluster.list_keys_of_leader(1, 1, "hot\x1b ")

    def find_hot_snapshot():
        read_repeatedly(client, key, 5000)
        snapshot = json.loads(run_top(cluster, "--json"))
        return snapshot["hot_keys"] and snapshot["hot_slots"] and snapshot

    snapshot = wait_until(find_hot_snapshot)
    assert snapshot["hot_keys"][0]["key"] == key.decode().replace("\x1b", "\\x1b")
    assert snapshot["hot_slots"][0]["slot"] == redis.crc.key_slot(key)
    assert snapshot["hot_keys"][0]["node"] == snapshot["hot_slots"][0]["node"] == 1
    assert len(snapshot["cores"]) == 6

    cluster.kill_processes(2)
    nodes = json.loads(run_top(cluster, "--json"))["nodes"]
    assert ["error" in node for node in nodes] == [False, False, True]
    text = run_top(cluster)
    assert text.startswith("2 of 3 nodes answer") and "\x1b" not in text
    error = cluster.run_cli("top", "--node=7", expected_status=1).stderr
    assert "--node 7 is not in the cluster" in error


def test_live_top_survives_its_seed(cluster):
    cluster.create()
    terminal, child_terminal = pty.openpty()
    process = subprocess.Popen(["slotkv", "top", "--interval=0.1", "--seed", cluster.seed],
                               env=cluster.programs.environment, stdout=child_terminal)
    os.close(child_terminal)
    try:
        with open(terminal, "rb") as output:
            wait_until(lambda: b"3 of 3 nodes answer" in output.readline())
            cluster.kill_processes(0)
            # The summary needs a status, which now comes from another node.
            assert any(b"2 of 3 nodes answer; 0 of 16384" in line for line in output)
    finally:
        process.kill()
        process.wait()


def test_partition_that_recovery_sets_aside_counts_as_damage(cluster):
    cluster.create()
    cluster.kill_processes(2)
    (cluster.get_data_directory(2) / "partition-0.data").write_bytes(b"x" * MIB)
    cluster.run_local("start-node", "--node", 2)
    cluster.run_cli("cluster", "wait-healthy")
    assert [fetch_metrics(get_metrics_address(cluster, node))["slotkv_damaged_replicas_total"]
            for node in range(3)] == [0, 0, 1]
