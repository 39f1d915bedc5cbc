"""TLS for clients, peers and etcd."""

import concurrent.futures
import contextlib
import hashlib
import os
import signal
import socket
import ssl
import time

import pytest
import redis

from harness.bench import Bench, read_report
from harness.certificates import CertificateAuthority, run_openssl
from harness.cluster import DEFAULT_SETTINGS
from harness.monitoring import fetch_path, get_metrics_address
from harness.programs import MAX_VALUE_BYTES, TIMEOUT_SECONDS, format_flags, wait_until
from harness.reload import reload_node, reload_nodes
from harness.wire import encode_command


@pytest.fixture
def authority(tmp_path):
    return CertificateAuthority(tmp_path / "authority")


@pytest.fixture
def other_authority(tmp_path):
    return CertificateAuthority(tmp_path / "other-authority")


def start_local_tls_cluster(cluster):
    """Returns the path of the CA certificate."""
    cluster.create(tls=True)
    return cluster.directory / "tls" / "ca.pem"


def write_config(path, **values):
    path.write_text("".join(f'{key} = "{value}"\n' for key, value in values.items()))


def get_node_settings(authority, certificate):
    return {"tls_certificate_file": certificate.path, "tls_key_file": certificate.key_path,
            "peer_tls_ca_file": authority.path}


def start_configured_cluster(cluster, config_path, **values):
    write_config(config_path, **values)
    cluster.create(server_option=f"config={config_path}")


def open_tls_socket(cluster, ca_path, certificate=None):
    context = ssl.create_default_context(cafile=ca_path)
    if certificate:
        context.load_cert_chain(certificate.path, certificate.key_path)
    return context.wrap_socket(cluster.open_socket(), server_hostname="127.0.0.1")


def wait_for_log_message(cluster, node, message):
    wait_until(lambda: message in list(cluster.read_node_logs().values())[node])


def get_client_errors(cluster, *flags):
    """Returns the errors of the native client, the administration client and the RESP driver."""
    bench_error = cluster.programs.run_command(
        "slotkv-bench", "run", "--protocol=resp", "--seed", cluster.seed, *flags, expected_status=2
    ).stderr
    return [bench_error, *(cluster.run_cli(*command, *flags, expected_status=1).stderr
                           for command in (["get", "key"], ["cluster", "status"]))]


@pytest.mark.smoke
def test_every_client_works_with_a_local_tls_cluster(cluster):
    ca_path = start_local_tls_cluster(cluster)
    value = os.urandom(MAX_VALUE_BYTES)
    cluster.run_cli("put", "key", "--tls-ca-file", ca_path, stdin=value)
    cluster.programs.environment["SLOTKV_TLS_CA_FILE"] = str(ca_path)
    cluster.wait_until_settled()
    assert cluster.run_cli("get", "key").stdout == value
    client = cluster.connect_to_cluster(ssl=True, ssl_ca_certs=ca_path, ssl_check_hostname=True)
    assert client.get("key") == value
    assert client.set("short", "text")
    result = cluster.programs.run_command(
        "redis-cli", "--tls", "--cacert", ca_path, "-c", "-p", cluster.base_port, "GET", "short"
    )
    assert result.stdout == b"text\n"
    for key_set, protocol in enumerate(("native", "resp")):
        bench = Bench(cluster, "ranking_memory", key_count=5000, key_set=key_set, protocol=protocol)
        bench.run_command("load")
        assert bench.run_command("run", duration_seconds=1)["lookups"]["count"] > 0
    cluster.run_cli("cluster", "verify")
    cluster.run_local("stop")
    cluster.run_local("start")
    assert cluster.run_cli("get", "key").stdout == value


def test_clients_name_the_cause_of_a_failure(cluster, other_cluster, other_authority):
    ca_path = start_local_tls_cluster(cluster)
    other_cluster.create()
    for target, flags, expected_error in (
        (cluster, [], "this port requires TLS"),
        (cluster, ["--tls"], "against the system's CAs"),
        (cluster, ["--tls-ca-file", other_authority.path], f"the CAs in {other_authority.path}"),
        (cluster, ["--tls-ca-file", ca_path, "--tls-server-name=node7"], 'not valid for "node7"'),
        (cluster, ["--tls-ca-file", "/absent.pem"], "/absent.pem: No such file"),
        (other_cluster, ["--tls-ca-file", ca_path], "TLS is off on this port"),
    ):
        for error in get_client_errors(target, *flags):
            assert expected_error in error
    with pytest.raises(redis.ResponseError, match="this port requires TLS"):
        cluster.connect_to_node().ping()
    old_context = ssl.create_default_context(cafile=ca_path)
    old_context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
        old_context.wrap_socket(cluster.open_socket(), server_hostname="127.0.0.1")


def test_client_refuses_an_expired_certificate(programs, authority):
    certificate = authority.issue_certificate("expired", days=-1)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate.path, certificate.key_path)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        process = programs.start_process("slotkv", "get", "key", "--tls-ca-file", authority.path,
                                         f"--seed=127.0.0.1:{listener.getsockname()[1]}")
        with pytest.raises(ssl.SSLError, match="CERTIFICATE_EXPIRED"):
            context.wrap_socket(listener.accept()[0], server_side=True)
    assert b"certificate has expired" in process.communicate()[1]


def test_server_names_the_cause_of_an_unusable_certificate(programs, authority, other_authority):
    certificate = authority.issue_certificate("node")
    settings = get_node_settings(authority, certificate)
    protected_key_path = certificate.key_path.with_name("protected.key")
    run_openssl("pkey", "-in", certificate.key_path, "-aes128", "-passout", "pass:phrase",
                "-out", protected_key_path)

    def issue_settings(name, **options):
        return get_node_settings(authority, authority.issue_certificate(name, **options))

    for values, expected_error in (
        (issue_settings("expired", days=-1), "has expired"),
        (issue_settings("elsewhere", hosts="DNS:node7"), 'not valid for "127.0.0.1"'),
        (issue_settings("server", usage="serverAuth"), "certificate purpose"),
        (settings | {"tls_key_file": authority.issue_certificate("rsa", key_type="rsa").key_path},
         "does not belong to the first certificate"),
        (settings | {"tls_key_file": protected_key_path}, "has a passphrase"),
        (settings | {"peer_tls_ca_file": other_authority.path}, "fails verification"),
        ({"tls_certificate_file": certificate.path, "tls_key_file": certificate.key_path},
         "peer_tls_ca_file is required"),
        ({"tls_client_ca_file": authority.path}, "tls_certificate_file is required"),
        ({"etcd": "http://127.0.0.1:1", "etcd_ca_file": authority.path}, "is plaintext"),
        ({"etcd": "https://root:s3cr3t@127.0.0.1:1"}, "use --etcd-user"),
    ):
        required = dict(node=0, data_directory="d", etcd="127.0.0.1:1", memory="1GiB", disk="1GiB")
        error = programs.get_error("slotkv-server", "--check-config",
                                   *format_flags(**required | values))
        assert expected_error in error and "s3cr3t" not in error


def test_node_can_require_client_certificates(cluster, authority, other_authority, tmp_path):
    client_certificate = other_authority.issue_certificate("client", usage="clientAuth")
    cluster.programs.environment |= {
        "SLOTKV_TLS_CA_FILE": str(authority.path),
        "SLOTKV_TLS_CERTIFICATE_FILE": str(client_certificate.path),
        "SLOTKV_TLS_KEY_FILE": str(client_certificate.key_path),
    }
    node_certificate = authority.issue_certificate("node", key_type="rsa")
    start_configured_cluster(cluster, tmp_path / "node.toml",
                             tls_client_ca_file=other_authority.path,
                             **get_node_settings(authority, node_certificate))
    cluster.run_cli("put", "key", "value")
    options = {"ssl": True, "ssl_ca_certs": authority.path, "ssl_certfile": client_certificate.path,
               "ssl_keyfile": client_certificate.key_path}
    assert cluster.connect_to_cluster(**options).get("key") == b"value"
    for node in range(3):  # Two of them forward the command.
        assert cluster.connect_to_node(node, **options).get("key") == b"value"

    cluster.programs.environment |= {"SLOTKV_TLS_CERTIFICATE_FILE": "", "SLOTKV_TLS_KEY_FILE": ""}
    for error in get_client_errors(cluster):
        assert "requires a client certificate" in error
    flags = format_flags(tls_certificate_file=node_certificate.path,
                         tls_key_file=node_certificate.key_path)
    for error in get_client_errors(cluster, *flags):
        assert "does not trust the CA" in error
    expired_certificate = other_authority.issue_certificate("expired", days=-1)
    with open_tls_socket(cluster, authority.path, expired_certificate) as connection:
        with pytest.raises(ssl.SSLError, match="CERTIFICATE_EXPIRED"):
            connection.recv(1)


def test_certificate_is_reloaded_without_closing_connections(cluster, authority, tmp_path):
    cluster.programs.environment["SLOTKV_TLS_CA_FILE"] = str(authority.path)
    start_configured_cluster(cluster, tmp_path / "node.toml",
                             **get_node_settings(authority, authority.issue_certificate("node")))

    def get_fingerprint():
        with open_tls_socket(cluster, authority.path) as connection:
            return hashlib.sha256(connection.getpeercert(binary_form=True)).digest()

    client = cluster.connect_to_node(ssl=True, ssl_ca_certs=authority.path)
    client_id = client.client_id()
    old_expiry_time = client.info("security")["tls_certificate_expiry_time"]
    old_fingerprint = get_fingerprint()
    authority.issue_certificate("node", days=-1)
    assert "has expired" in reload_node(cluster, 0)
    assert get_fingerprint() == old_fingerprint
    authority.issue_certificate("node", days=60)
    reload_nodes(cluster)
    assert get_fingerprint() != old_fingerprint
    assert client.client_id() == client_id
    assert client.info("security")["tls_certificate_expiry_time"] > old_expiry_time


def issue_chain(root, intermediate, intermediate_days):
    root.sign_authority(intermediate, intermediate_days)
    certificate = intermediate.issue_certificate("node")
    certificate.path.write_bytes(certificate.path.read_bytes() + intermediate.path.read_bytes())
    return certificate


@pytest.mark.parametrize("root_days, intermediate_days", [(10, 20), (20, 10)])
def test_expiry_time_is_the_earliest_of_the_chain(cluster, authority, other_authority, tmp_path,
                                                  root_days, intermediate_days):
    authority.sign_authority(authority, days=2)
    previous_root = authority.path.read_bytes()
    authority.sign_authority(authority, root_days)
    authority.sign_authority(other_authority, days=3)
    previous_intermediate = other_authority.path.read_bytes()
    certificate = issue_chain(authority, other_authority, intermediate_days)
    certificate.path.write_bytes(certificate.path.read_bytes() + previous_intermediate)
    retired = CertificateAuthority(tmp_path / "retired-authority")
    retired.sign_authority(retired, days=1)
    trusted = retired.path.read_bytes() + previous_root + authority.path.read_bytes()
    if intermediate_days < root_days:  # The node still sends the intermediate of 10 days.
        authority.sign_authority(other_authority, root_days)
        trusted += other_authority.path.read_bytes()
    authority.path.write_bytes(trusted)
    cluster.programs.environment["SLOTKV_TLS_CA_FILE"] = str(authority.path)
    start_configured_cluster(cluster, tmp_path / "node.toml",
                             **get_node_settings(authority, certificate))
    info = cluster.connect_to_node(ssl=True, ssl_ca_certs=authority.path).info("security")
    assert round((info["tls_certificate_expiry_time"] - time.time()) / 86400) == 10


def test_node_with_an_expired_chain_is_not_healthy(cluster, authority, other_authority, tmp_path):
    certificate = issue_chain(authority, other_authority, intermediate_days=20)
    cluster.programs.environment["SLOTKV_TLS_CA_FILE"] = str(authority.path)
    # Peers with TLS would refuse the reload.
    start_configured_cluster(cluster, tmp_path / "node.toml", peer_tls="off",
                             **get_node_settings(authority, certificate))
    address = get_metrics_address(cluster, 0)
    issue_chain(authority, other_authority, intermediate_days=-1)
    reload_node(cluster, 0)
    for path in "/health", "/restartable":
        status, text = fetch_path(address, path)
        assert status == 503 and "has expired" in text
    assert fetch_path(address, "/live")[0] == 200
    issue_chain(authority, other_authority, intermediate_days=20)
    reload_node(cluster, 0)
    wait_until(lambda: fetch_path(address, "/health")[0] == 200)


def test_plaintext_cluster_moves_to_tls_under_load(cluster, authority, tmp_path):
    config_path = tmp_path / "node.toml"
    start_configured_cluster(cluster, config_path)
    bench = Bench(cluster, "contended", key_count=1000)
    bench.run_command("load")

    @contextlib.contextmanager
    def run_load():
        process = bench.start_command("run", duration_seconds=3600, rate=5000)
        yield
        process.send_signal(signal.SIGINT)
        report = read_report(process)
        assert report["updates"]["count"] > 0
        assert report["updates"]["errors"] == report["lookups"]["errors"] == {}

    settings = get_node_settings(authority, authority.issue_certificate("node"))
    write_config(config_path, tls="optional", peer_tls="optional", **settings)
    assert "needs a restart" in reload_node(cluster, 0)
    with run_load():
        for node in (2, 1, 0):
            cluster.run_local("stop-node", "--node", node)
            cluster.run_local("start")
    cluster.programs.environment["SLOTKV_TLS_CA_FILE"] = str(authority.path)
    client = cluster.connect_to_node(ssl=True, ssl_ca_certs=authority.path)
    with run_load(), cluster.open_socket() as plaintext_connection:
        plaintext_connection.sendall(encode_command(b"PING"))
        assert plaintext_connection.recv(100) == b"+PONG\r\n"
        wait_until(lambda: client.info("security")["plaintext_clients"] == 1)
        wait_until(lambda: client.info("security")["tls_clients"] > 1)
        write_config(config_path, **settings)
        reload_nodes(cluster)
        assert plaintext_connection.recv(100) == b""
    bench.run_command("verify")


@pytest.mark.parametrize("problem", ["other CA", "no TLS"])
def test_peer_without_a_trusted_certificate_does_not_join(cluster, authority, other_authority,
                                                          tmp_path, problem):
    cluster.programs.environment["SLOTKV_TLS_CA_FILE"] = str(authority.path)
    config_path = tmp_path / "node.toml"
    settings = get_node_settings(authority, authority.issue_certificate("node"))
    start_configured_cluster(cluster, config_path, **settings)
    cluster.run_local("stop-node", "--node", 2)
    both_path = tmp_path / "both.pem"
    both_path.write_bytes(authority.path.read_bytes() + other_authority.path.read_bytes())
    if problem == "no TLS":
        write_config(config_path, peer_tls="off", **settings)
    else:  # Node 2 trusts the others, so only their checks of its certificate exclude it.
        other_settings = get_node_settings(authority, other_authority.issue_certificate("node"))
        write_config(config_path, **other_settings | {"peer_tls_ca_file": both_path})
    cluster.run_local("start-node", "--node", 2, environment={"SLOTKV_TLS_CA_FILE": str(both_path)})
    expected_message = "the peer requires TLS" if problem == "no TLS" else "does not trust the CA"
    wait_for_log_message(cluster, 2, expected_message)
    cluster.run_cli("cluster", "wait-healthy", "--timeout", 2, expected_status=1)
    cluster.run_cli("put", "key", "value", "--timeout", TIMEOUT_SECONDS)


@pytest.mark.smoke
def test_stalled_handshakes_end_and_exclude_nobody(cluster):
    ca_path = start_local_tls_cluster(cluster)
    hello_output = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        ssl.create_default_context(cafile=ca_path).wrap_bio(
            ssl.MemoryBIO(), hello_output, server_hostname="127.0.0.1"
        ).do_handshake()
    hello = hello_output.read()
    client = cluster.connect_to_node(ssl=True, ssl_ca_certs=ca_path)
    client_id = client.client_id()
    peer_port = int(cluster.get_local_status()["nodes"][0]["peer_address"].rpartition(":")[2])
    with contextlib.ExitStack() as stack:
        connections = []
        for port in (cluster.base_port, peer_port):
            for data in (hello, hello[:50]) * 20:
                connections.append(stack.enter_context(
                    socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)
                ))
                connections[-1].sendall(data)
        assert cluster.connect_to_node(ssl=True, ssl_ca_certs=ca_path).ping()
        for connection in connections:
            connection.makefile("rb").read()  # Returns when the node closes the connection.
    assert client.client_id() == client_id
    wait_until(lambda: client.info("security")["tls_clients"] == 1)


def test_writers_of_large_values_share_little_memory(cluster):
    ca_path = start_local_tls_cluster(cluster)
    cluster.programs.environment["SLOTKV_TLS_CA_FILE"] = str(ca_path)
    cluster.wait_until_settled()

    def write_and_read(index):
        client = cluster.connect_to_cluster(ssl=True, ssl_ca_certs=ca_path)
        value = os.urandom(MAX_VALUE_BYTES // 2)
        client.set(f"key-{index}", value)
        return client.get(f"key-{index}") == value

    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        assert all(executor.map(write_and_read, range(64)))
    assert cluster.get_peak_resident_bytes(0) <= DEFAULT_SETTINGS["memory"]


def test_certificate_must_name_the_host_of_advertise(programs, authority, tmp_path):
    config_path = tmp_path / "node.toml"
    settings = get_node_settings(authority, authority.issue_certificate("node")) | {
        "node": 0, "data_directory": tmp_path / "data", "etcd": "127.0.0.1:1",
        "listen": "127.0.0.2:1", "peer_listen": "127.0.0.1:2", "disk": "1GiB", "memory": "1GiB",
        "cores": 1,
    }
    command = ["slotkv-server", "--config", config_path, "--check-config"]
    write_config(config_path, **settings)
    assert "is not valid for 127.0.0.2" in programs.get_error(*command)
    authority.issue_certificate("node", hosts="IP:127.0.0.1,IP:127.0.0.2")
    programs.run_command(*command)


def test_node_with_a_full_index_starts_with_tls(cluster, authority, tmp_path):
    config_path = tmp_path / "node.toml"
    write_config(config_path)
    cluster.create(memory="64MiB", disk="1792MiB", server_option=f"config={config_path}")
    bench = Bench(cluster, "ranking_memory", key_count=250_000, value_min_bytes=24,
                  value_max_bytes=24)
    bench.run_command("load")
    cluster.kill_processes(0, 1, 2)
    settings = get_node_settings(authority, authority.issue_certificate("node"))
    write_config(config_path, tls="optional", **settings)
    cluster.run_local("start")
    bench.run_command("verify")


def test_etcd_user_and_password(cluster, tmp_path):
    ca_path = start_local_tls_cluster(cluster)
    cluster.programs.environment["SLOTKV_TLS_CA_FILE"] = str(ca_path)
    tls_files = {"ca": ca_path, "certificate": ca_path.with_name("node.pem"),
                 "key": ca_path.with_name("node.key")}
    endpoint = cluster.get_local_status()["etcd"][0]["address"]

    def run_etcdctl(*arguments):
        flags = format_flags(endpoints=f"https://{endpoint}", cacert=ca_path,
                             cert=tls_files["certificate"], key=tls_files["key"])
        cluster.programs.run_command("etcdctl", *flags, *arguments)

    def get_init_error(**values):
        flags = format_flags(etcd=endpoint, nodes=3, timeout=0, **values)
        return cluster.programs.get_error("slotkv", "cluster", "init", *flags)

    for command in ("user add root:root-5170", "user add slotkv:etcd-3318", "role add slotkv",
                    "role grant-permission slotkv --prefix readwrite /slotkv/",
                    "user grant-role slotkv slotkv", "auth enable"):
        run_etcdctl(*command.split())
    password_path = tmp_path / "etcd-password"
    password_path.write_text("wrong\n")
    tls_settings = {f"etcd_{name}_file": path for name, path in tls_files.items()}
    user_settings = {"etcd_user": "slotkv", "etcd_password_file": password_path}
    assert "certificate" in get_init_error(etcd_ca_file=ca_path)
    assert "requires a user" in get_init_error(**tls_settings)
    assert "invalid user ID or password" in get_init_error(**tls_settings, **user_settings)

    password_path.write_text("etcd-3318\n")
    cluster.kill_processes(0, 1, 2)
    cluster.run_local("start", *(f"--server-option={flag[2:]}"
                                 for flag in format_flags(**user_settings)))
    # A new password invalidates the nodes' tokens.
    cluster.programs.environment["ETCDCTL_USER"] = "root:root-5170"
    for command in ("user delete slotkv", "user add slotkv:etcd-9904",
                    "user grant-role slotkv slotkv"):
        run_etcdctl(*command.split())
    password_path.write_text("etcd-9904\n")
    cluster.kill_processes(2)
    cluster.run_local("start")
    assert not any("etcd-3318" in log or "etcd-9904" in log
                   for log in cluster.read_node_logs().values())
