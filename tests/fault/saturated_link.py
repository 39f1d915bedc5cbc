"""A copy over a link with a short queue. Its losses are random, so pytest runs it only by name."""

import re
import subprocess

from harness.bulk import connect_native_client
from harness.prerequisites import report_missing_prerequisite
from network import NODE_GROUP_IDS, run_nft, use_ethernet_packets


def limit_input_of_node(experiment, node, bytes_per_second, queue_packet_count):
    """Passes all that peers send to `node` through one drop-tail queue.

    As in a switch, the senders learn of a drop only from TCP, since the queue is on the ingress.
    """
    port = experiment.get_endpoints()[0][node].ports[1]
    run_nft([f"add rule ip faults output {condition} ip dscp set cs1" for condition in (
        f"tcp dport {port}", f"ct mark {NODE_GROUP_IDS[node]} ct direction reply")])
    if subprocess.run(["ip", "link", "add", "ifb0", "up", "type", "ifb"]).returncode != 0:
        report_missing_prerequisite("the kernel has no ifb device")
    commands = [
        f"qdisc add dev ifb0 root handle 1: tbf rate {bytes_per_second}bps burst 16k limit 1",
        f"qdisc add dev ifb0 parent 1:1 pfifo limit {queue_packet_count}",
        "qdisc add dev lo ingress",
        "filter add dev lo ingress protocol ip u32 match ip tos 0x20 0xfc "
        "action mirred egress redirect dev ifb0"]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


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
