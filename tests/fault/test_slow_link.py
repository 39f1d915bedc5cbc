"""The messages of thousands of slots share peer links of a few MB/s."""

import pathlib
import re
import subprocess
import time

from experiment import parse_port
from harness.bulk import connect_native_client
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import wait_until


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


def test_peer_connections_use_cubic_despite_another_default(partitionable_experiment):
    experiment = partitionable_experiment
    # The setting belongs to the experiment's network namespace. Every kernel allows Reno.
    pathlib.Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno")
    experiment.start_cluster(3, ["spin-interval=0"], cores=1)
    ports = [endpoint.ports[1] for endpoint in experiment.get_endpoints()[0]]

    def list_algorithms(field):
        selector = " or ".join(f"{field} = :{port}" for port in ports)
        sockets = subprocess.check_output(["ss", "-Htni", "state", "established", selector])
        return set(re.findall(rb"cubic|reno", sockets))

    wait_until(lambda: list_algorithms("sport") == list_algorithms("dport") == {b"cubic"})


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


@mark_known_bug("a rejoin fills the link", strict=False)
def test_restart_on_a_slow_link_only_delays_calls(partitionable_experiment):
    experiment = partitionable_experiment
    experiment.start_cluster(3, cores=1)
    experiment.load_rows(key_count=20_000, rate=1_000, lookups_per_update=0.1)
    experiment.start_load()
    limit_peer_ports(experiment, 2_000_000)
    # The test itself checks for failed calls, after the answers and the replicas.
    experiment.start_phase("restart", is_outage=True)
    experiment.cluster.kill_processes(experiment.choose_victim(0))
    time.sleep(6)
    experiment.start_node(0)
    time.sleep(15)
    wait_process = experiment.cluster.programs.start_process(
        "slotkv", "cluster", "wait-healthy", "--timeout", 15, "--seed", experiment.cluster.seed)
    wait_process.communicate()
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
    experiment.wait_until_settled()
    with expect_known_bug(match="calls of the main job have failed"):
        experiment.stop_load_and_check()
    with expect_known_bug():
        assert wait_process.returncode == 0
        assert not any(phase.errors for phase in experiment.recorder.phases)
        assert experiment.load_report["updates"]["errors"] == {}
