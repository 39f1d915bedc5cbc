"""The messages of thousands of slots share peer links of a few MB/s."""

import re
import subprocess
import time

import pytest

from experiment import parse_port
from harness.bulk import connect_native_client
from harness.programs import wait_until
from network import NODE_GROUP_IDS, run_nft, use_ethernet_packets


def limit_peer_ports(experiment, bytes_per_second):
    """Limits each direction of each node's peer port, in the experiment's network namespace."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for node in experiment.cluster.get_local_status()["nodes"]:
        for field in ("sport", "dport"):
            class_id = f"1:{len(commands)}"
            commands += [
                f"class add dev lo parent 1: classid {class_id} htb rate {bytes_per_second}bps "
                "burst 128k cburst 128k quantum 65536",
                f"filter add dev lo parent 1: protocol ip u32 match ip {field} "
                f"{parse_port(node['peer_address'])} 0xffff flowid {class_id}"]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def limit_input_of_node(experiment, node, bytes_per_second, queue_packet_count):
    """Passes all that peers send to `node` through one drop-tail queue.

    As in a switch, the senders learn of a drop only from TCP, since the queue is on the ingress.
    """
    port = experiment.get_endpoints()[0][node].ports[1]
    run_nft([f"add rule ip faults output {condition} ip dscp set cs1" for condition in (
        f"tcp dport {port}", f"ct mark {NODE_GROUP_IDS[node]} ct direction reply")])
    if subprocess.run(["ip", "link", "add", "ifb0", "up", "type", "ifb"]).returncode != 0:
        pytest.skip("the kernel has no ifb device")
    commands = [
        f"qdisc add dev ifb0 root handle 1: tbf rate {bytes_per_second}bps burst 16k limit 1",
        f"qdisc add dev ifb0 parent 1:1 pfifo limit {queue_packet_count}",
        "qdisc add dev lo ingress",
        "filter add dev lo ingress protocol ip u32 match ip tos 0x20 0xfc "
        "action mirred egress redirect dev ifb0"]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the queue drops heartbeats")
def test_copy_over_a_saturated_link_fails_no_node(partitionable_experiment):
    experiment = partitionable_experiment
    cluster = experiment.cluster
    use_ethernet_packets()
    experiment.start_cluster(3, ["spin-interval=0"], cores=2)
    with connect_native_client(cluster) as client:
        for batch_index in range(100):
            client.put_many({b"%d:%d" % (batch_index, index): bytes(4096) for index in range(250)})
    limit_input_of_node(experiment, experiment.add_node(), 12_500_000, queue_packet_count=10)
    experiment.wait_until_settled()
    old_logs = cluster.read_node_logs()
    experiment.run_cluster_command("rebalance")
    for path, log in cluster.read_node_logs().items():
        assert re.findall(r"marked node \d+ down", log[len(old_logs[path]):]) == []


def test_last_voter_copies_its_slots_over_a_slow_link(partitionable_experiment):
    experiment = partitionable_experiment
    experiment.start_cluster(3, cores=1)
    experiment.add_node()
    values = {b"key:%d" % index: b"value" for index in range(30_000)}
    with connect_native_client(experiment.cluster) as client:
        client.put_many(values)
        experiment.cluster.kill_processes(0)
        wait_until(lambda: experiment.get_status(2)["nodes"][0]["replicas"] == 0)
        limit_peer_ports(experiment, 4_000_000)
        experiment.cluster.kill_processes(1)
        assert client.get_many(list(values)) == list(values.values())
        client.put_many(values)


@pytest.mark.xfail(run=False, reason="a rejoin fills the link; it takes a minute with --runxfail")
def test_restart_on_a_slow_link_only_delays_calls(partitionable_experiment):
    experiment = partitionable_experiment
    experiment.start_cluster(3, cores=1)
    experiment.load_rows(key_count=20_000, rate=1_000, lookups_per_update=0.1)
    limit_peer_ports(experiment, 2_000_000)
    experiment.start_load()
    experiment.start_phase("restart")
    experiment.cluster.kill_processes(experiment.choose_victim(0))
    time.sleep(6)
    experiment.start_node(0)
    experiment.wait_until_settled()
    experiment.stop_load_and_check()
