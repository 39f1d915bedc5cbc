"""Unmodified Redis clients work against a cluster."""

import csv
import random

import pytest
import redis

from harness.bench import Bench
from harness.programs import MAX_KEY_BYTES, MAX_VALUE_BYTES

pytestmark = pytest.mark.smoke


def run_redis_tool(cluster, tool, *arguments):
    result = cluster.programs.run_command(
        tool, "-h", "127.0.0.1", "-p", cluster.base_port, *arguments
    )
    return result.stdout.decode()


def check_redis_cli(cluster, *flags):
    def execute(*command):
        return run_redis_tool(cluster, "redis-cli", *flags, *command).rstrip("\n")

    for node in range(3):
        key = cluster.list_keys_of_leader(node, 1, "cli")[0].decode()
        assert execute("SET", key, "a value") == "OK"
        assert execute("GET", key) == "a value"
        assert execute("EXISTS", key) == "1"
        assert execute("DEL", key) == "1"
        assert execute("GET", key) == ""


def check_redis_benchmark(cluster, *flags):
    output = run_redis_tool(cluster, "redis-benchmark", *flags, "-t", "set,get,mset", "-n", 3000,
                            "--csv")
    rows = csv.reader(line for line in output.splitlines() if line.startswith('"'))
    assert [row[0] for row in rows] == ["test", "SET", "GET", "MSET (10 keys)"]


def test_redis_cli_reaches_every_leader(shared_cluster):
    check_redis_cli(shared_cluster)


def test_redis_cli_cluster_check_finds_every_slot_covered(shared_cluster):
    output = run_redis_tool(shared_cluster, "redis-cli", "--cluster", "check", shared_cluster.seed)
    assert "All 16384 slots covered" in output


@pytest.mark.parametrize("pipeline_depth", [1, 16])
def test_redis_benchmark_runs(shared_cluster, pipeline_depth):
    # With -r, the keys of an MSET would span slots.
    check_redis_benchmark(shared_cluster, "-P", pipeline_depth)


def test_redis_py_round_trips_binary_keys_and_values(shared_cluster):
    generator = random.Random(1)
    rows = {
        b"": b"empty key",
        b"empty value": b"",
        b"\r\n\0\xff": b"$-1\r\n",
        generator.randbytes(MAX_KEY_BYTES): generator.randbytes(MAX_VALUE_BYTES),
    } | {generator.randbytes(size): generator.randbytes(size * 40) for size in range(8, 100)}
    client = shared_cluster.connect_to_cluster()
    for key, value in rows.items():
        assert client.set(key, value)
    assert client.mget_nonatomic(list(rows)) == list(rows.values())
    assert client.delete(*rows) == len(rows)
    assert client.exists(*rows) == 0


def test_pipelined_commands_take_effect_in_order(shared_cluster):
    pipeline = shared_cluster.connect_to_cluster().pipeline()
    expected_replies = []
    for index in range(200):
        key = f"pipeline-{index % 7}"
        pipeline.set(key, index).get(key).delete(key).get(key)
        expected_replies += [True, b"%d" % index, 1, None]
    assert pipeline.execute() == expected_replies


def test_transaction_fails_without_an_effect(shared_cluster):
    key = shared_cluster.list_keys_of_leader(0, 1, "transaction")[0]
    client = shared_cluster.connect_to_node(0)
    with pytest.raises(redis.ResponseError, match="transactions are not supported"):
        client.pipeline(transaction=True).set(key, "value").execute()
    assert client.get(key) is None


def test_multi_key_commands_need_one_slot(shared_cluster):
    first_key, second_key = shared_cluster.list_keys_of_leader(0, 2, "multi")
    client = shared_cluster.connect_to_node(0)
    tagged_keys = [b"{%s}%d" % (first_key, index) for index in range(3)]
    assert client.mset({tagged_keys[0]: "a", tagged_keys[1]: "b"})
    assert client.mget(tagged_keys) == [b"a", b"b", None]
    assert client.delete(*tagged_keys) == 2

    with pytest.raises(redis.ResponseError, match="CROSSSLOT"):
        client.mset({first_key: "a", second_key: "b"})
    assert (client.get(first_key), client.get(second_key)) == (None, None)


def test_multi_get_returns_only_empty_values(cluster):
    cluster.create()
    client = cluster.connect_to_cluster()
    assert client.set("{empty}1", b"") and client.set("{empty}2", b"")
    for _ in range(5):  # The later reads find the values in the cache.
        assert client.mget("{empty}1", "{empty}2") == [b"", b""]


@pytest.mark.parametrize("protocol", ["native", "resp", "resp-multi"])
def test_contended_workload_gets_right_answers(shared_cluster, protocol):
    bench = Bench(shared_cluster, "contended", protocol=protocol, key_count=2000)
    bench.run_command("load")
    assert bench.run_command("run", duration_seconds=2)["updates"]["count"] > 0
    bench.run_command("verify")
