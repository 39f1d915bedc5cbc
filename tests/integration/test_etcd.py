"""Nodes with an etcd that is not redundant, slow, full or rebuilt."""

import base64
import json
import shutil

import pytest

from harness.certificates import CertificateAuthority
from harness.etcd_proxy import open_etcd_proxy, post_request
from harness.monitoring import fetch_metrics, fetch_path, get_metrics_address
from harness.programs import MIB, format_flags, wait_until

ETCD_INDEX = 3


def get_etcd_address(cluster):
    return cluster.get_local_status()["etcd"][0]["address"]


def run_etcdctl(cluster, *commands):
    """Runs each of `commands`, and returns the standard output of the last one."""
    for command in commands:
        result = cluster.programs.run_command("etcdctl", "--endpoints", get_etcd_address(cluster),
                                              "--command-timeout=60s", *command.split())
    return result.stdout


def get_command_line(cluster, index):
    return cluster.get_processes(index)[0].cmdline()


@pytest.fixture
def proxy(cluster):
    cluster.create()
    with open_etcd_proxy(get_etcd_address(cluster)) as proxy:
        yield proxy


def restart_nodes_behind_proxy(cluster, proxy):
    """Returns the new processes once the cluster is healthy."""
    commands = [[argument.replace(proxy.etcd_address, proxy.address)
                 for argument in get_command_line(cluster, node)] for node in range(3)]
    cluster.kill_processes(0, 1, 2)
    processes = [cluster.start_server(node, command) for node, command in enumerate(commands)]
    cluster.run_cli("cluster", "wait-healthy")
    return processes


def test_quorum_on_one_host_is_refused_and_reported(cluster, proxy):
    command = ["slotkv", "cluster", "init",
               *format_flags(etcd=proxy.address, nodes=3, cluster_name="second")]
    for hosts in ("a", "ab", "aab"):
        proxy.member_hosts = [f"{host}.invalid" for host in hosts]
        assert "loses its quorum with the host a.invalid" in cluster.programs.get_error(*command)

    restart_nodes_behind_proxy(cluster, proxy)
    wait_until(lambda: b"runs 2 of its 3" in cluster.run_cli("cluster", "status").stdout)
    assert fetch_metrics(get_metrics_address(cluster, 0))["slotkv_metadata_at_risk"] == 1

    proxy.member_hosts = [f"{host}.invalid" for host in "abc"]
    cluster.programs.run_command(*command)


def wait_for_warning(cluster, text):
    wait_until(lambda: text in cluster.run_cli("cluster", "wait-healthy").stdout.decode())
    assert fetch_metrics(get_metrics_address(cluster, 0))["slotkv_metadata_at_risk"] == 1


def test_dead_member_is_reported(cluster):
    cluster.create(cores=1, etcd_members=3)
    cluster.kill_processes(ETCD_INDEX + 2)
    # A node checks the members after its start, and then every 30 s.
    cluster.kill_processes(0)
    cluster.run_local("start-node", "--node", 0)
    address = cluster.get_local_status()["etcd"][2]["address"]
    wait_for_warning(cluster, f"etcd does not answer at {address};")


def restart_with_tls(cluster, authority, client, members):
    """Gives each etcd member the certificate at its index in `members`. Returns their addresses."""
    addresses = [member["address"] for member in cluster.get_local_status()["etcd"]]
    commands = [get_command_line(cluster, index) for index in range(ETCD_INDEX + len(members))]
    cluster.kill_processes(*range(len(commands)))
    for address, member, command in zip(addresses, members, commands[ETCD_INDEX:], strict=True):
        cluster.programs.start_process(
            *(argument.replace(f"http://{address}", f"https://{address}") for argument in command),
            *format_flags(cert_file=member.path, key_file=member.key_path, logger="zap",
                          log_level="error"))
    for node, command in enumerate(commands[:ETCD_INDEX]):
        cluster.start_server(node, [*command, *format_flags(
            etcd_ca_file=authority.path, etcd_certificate_file=client.path,
            etcd_key_file=client.key_path)])
    return addresses


@pytest.mark.parametrize("expiring_side", ["client", "member"])
def test_expiring_certificate_is_reported(cluster, tmp_path, expiring_side):
    cluster.create(cores=1)
    authority = CertificateAuthority(tmp_path / "authority")
    client, member = (authority.issue_certificate(side, days=13 if side == expiring_side else 15)
                      for side in ("client", "member"))
    [address] = restart_with_tls(cluster, authority, client, [member])
    owner = client.path if expiring_side == "client" else address
    wait_for_warning(cluster, f"the etcd certificate of {owner} expires within 14 days")


def test_member_with_an_untrusted_certificate_is_reported(cluster, tmp_path):
    cluster.create(cores=1, etcd_members=3)
    authority = CertificateAuthority(tmp_path / "authority")
    client, member = (authority.issue_certificate(side, days=15) for side in ("client", "member"))
    untrusted_member = CertificateAuthority(tmp_path / "other").issue_certificate("member", days=15)
    addresses = restart_with_tls(cluster, authority, client, [member, member, untrusted_member])
    wait_for_warning(cluster, f"etcd does not answer at {addresses[2]};")


def test_start_and_failover_with_slow_etcd(cluster, proxy):
    cluster.wait_until_settled()
    [key] = cluster.list_keys_of_leader(2, 1)
    cluster.connect_to_node(2).set(key, "value")
    proxy.delay_seconds = 0.4
    processes = restart_nodes_behind_proxy(cluster, proxy)
    processes[2].kill()
    wait_until(lambda: cluster.get_cluster_status()["slots"]["degraded"] == 16384)
    assert cluster.run_cli("get", key.decode()).stdout.strip() == b"value"


def test_full_etcd_is_unavailable(cluster):
    cluster.programs.environment["ETCD_QUOTA_BACKEND_BYTES"] = str(2 * MIB)
    cluster.create()
    addresses = [get_metrics_address(cluster, node) for node in range(3)]

    def fetch_restartable_statuses():
        return {fetch_path(address, "/restartable")[0] for address in addresses}

    wait_until(lambda: fetch_restartable_statuses() == {200})
    put = json.dumps({"key": base64.b64encode(b"filler").decode(),
                      "value": base64.b64encode(bytes(MIB // 2)).decode()})
    etcd_address = get_etcd_address(cluster)
    wait_until(lambda: b"space exceeded" in post_request(etcd_address, "/v3/kv/put", put)[1])
    wait_until(lambda: fetch_restartable_statuses() == {503})
    wait_until(lambda: cluster.get_cluster_status()["metadata"] == "full")
    assert not any(fetch_metrics(address)["slotkv_metadata_available"] for address in addresses)

    revision = json.loads(run_etcdctl(cluster, "del filler -w json"))["header"]["revision"]
    run_etcdctl(cluster, f"compact --physical {revision}", "defrag", "alarm disarm")
    wait_until(lambda: fetch_restartable_statuses() == {200})


def test_nodes_drop_the_tokens_of_a_replaced_etcd(cluster):
    def enable_authentication():
        run_etcdctl(cluster, "user add root:etcd-3318", "auth enable")

    cluster.programs.environment["SLOTKV_ETCD_PASSWORD"] = "etcd-3318"
    cluster.create(server_option="etcd-user=root")
    # The tokens get a Raft index that the next etcd does not reach.
    etcd_address = get_etcd_address(cluster)
    for _ in range(200):
        post_request(etcd_address, "/v3/kv/put", json.dumps({"key": "YQ=="}))
    enable_authentication()
    for node in range(3):
        connection = cluster.connect_to_node(node)
        wait_until(lambda: b'"available"' in connection.execute_command("SLOTKV", "STATUS"))

    command = get_command_line(cluster, ETCD_INDEX)
    nodes = cluster.get_processes(0, 1, 2)
    for process in nodes:
        process.suspend()
    cluster.kill_processes(ETCD_INDEX)
    shutil.rmtree(cluster.get_local_status()["etcd"][0]["data_directory"])
    cluster.programs.start_process(*command)
    enable_authentication()
    for process in nodes:
        process.resume()
    reply = cluster.run_cli("cluster", "restore-metadata", "--json", "--timeout=60").stdout
    assert len(json.loads(reply)["witnesses"]) >= 2
    cluster.run_cli("cluster", "wait-healthy")
