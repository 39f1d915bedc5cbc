"""The three roles, the rotation of secrets, and the limits of unauthenticated connections."""

import contextlib
import signal

import pytest
import redis

from harness.bench import Bench, read_report
from harness.programs import format_flags, wait_until
from harness.reload import reload_node, reload_nodes
from harness.wire import encode_command

PASSWORDS = {"read-only": "ranker 5521", "read-write": "trainer 8830", "admin": "operator 1207"}
FILE_KEYS = {"read-only": "read-only-password-file", "read-write": "password-file",
             "admin": "admin-password-file", "peer": "peer-secret-file"}
PEER_SECRET = "peer 6094"


def get_environment(role):
    return {"SLOTKV_PASSWORD": PASSWORDS[role]}


def execute_command(connection, *arguments):
    """Returns the first line of the reply, or b"" if the node has closed the connection."""
    with contextlib.suppress(ConnectionError):
        connection.sendall(encode_command(*(argument.encode() for argument in arguments)))
        return connection.makefile("rb").readline()
    return b""


@pytest.fixture
def secret_paths(tmp_path):
    paths = {name: tmp_path / key for name, key in FILE_KEYS.items()}
    for name, secret in (PASSWORDS | {"peer": PEER_SECRET}).items():
        paths[name].write_text(secret + "\r\n", encoding="utf-8-sig")
    return paths


@pytest.fixture
def role_cluster(cluster, secret_paths):
    cluster.programs.environment |= get_environment("read-only")
    options = [f"{FILE_KEYS[name]}={path}" for name, path in secret_paths.items()]
    cluster.run_local("start", *format_flags(base_port=cluster.base_port, memory="128MiB"),
                      *(f"--server-option={option}" for option in [*options, "max-connections=50"]))
    cluster.wait_until_settled()
    cluster.run_cli("put", "key", "value", environment=get_environment("read-write"))
    yield cluster
    for text in cluster.read_node_logs().values():
        assert not any(secret in text for secret in [*PASSWORDS.values(), PEER_SECRET])


def test_each_role_has_its_permissions_in_stock_clients(role_cluster):
    for role, password in PASSWORDS.items():
        for username in (None, "default", role):
            client = role_cluster.connect_to_cluster(username=username, password=password)
            assert client.get("key") == b"value"
            if role == "read-only":
                with pytest.raises(redis.exceptions.NoPermissionError, match="'set' command"):
                    client.set("key", "replaced")
            else:
                assert client.set("key", "value")
        node = role_cluster.connect_to_node(password=password)
        assert password not in str(node.info("everything")) + str(node.config_get("*"))
        with role_cluster.open_socket() as connection:
            assert execute_command(connection, "AUTH", password) == b"+OK\r\n"
            reply = execute_command(connection, "SLOTKV", "ADMIN", '{"command":"status"}')
            assert reply.startswith(b"$" if role == "admin" else b"-NOPERM")
    with role_cluster.open_socket() as connection:
        reply = execute_command(connection, "AUTH", "admin", PASSWORDS["read-write"])
        assert reply.startswith(b"-WRONGPASS")
    result = role_cluster.programs.run_command(
        "redis-cli", "-3", "-c", "-p", role_cluster.base_port, "--user", "read-only", "DEL", "key",
        environment={"REDISCLI_AUTH": PASSWORDS["read-only"]},
    )
    assert result.stdout.startswith(b"NOPERM")


def test_each_role_has_its_permissions_in_the_tools(role_cluster):
    assert role_cluster.run_cli("get", "key").stdout == b"value"
    assert role_cluster.get_cluster_status()["healthy"]
    assert "read-only" in role_cluster.run_cli("del", "key", expected_status=1).stderr
    result = role_cluster.run_cli("cluster", "rebalance", environment=get_environment("read-write"),
                                  expected_status=1)
    assert "needs the admin password" in result.stderr
    role_cluster.run_cli("cluster", "rebalance",
                         environment={"SLOTKV_ADMIN_PASSWORD": PASSWORDS["admin"]})
    assert role_cluster.run_cli("get", "key").stdout == b"value"


def test_roles_hold_for_forwarded_commands_across_a_new_peer_secret(role_cluster, secret_paths):
    [key] = role_cluster.list_keys_of_leader(1, 1, password=PASSWORDS["read-only"])
    writer, reader = (role_cluster.connect_to_node(0, password=PASSWORDS[role])
                      for role in ("read-write", "read-only"))
    for index, secrets in enumerate([f"{PEER_SECRET}\nnew\n", f"new\n{PEER_SECRET}\n", "new\n"]):
        assert writer.set(key, index)
        secret_paths["peer"].write_text(secrets)
        reload_nodes(role_cluster)
        with pytest.raises(redis.exceptions.NoPermissionError):
            reader.delete(key)
        assert reader.get(key) == b"%d" % index


def test_secrets_rotate_under_load(role_cluster, secret_paths):
    def count_writes():
        return sum(cluster.connect_to_node(node, password=PASSWORDS["admin"]).info()["total_writes"]
                   for node in range(3))

    cluster = role_cluster
    bench = Bench(cluster, "contended", key_count=1000, password_file=secret_paths["read-write"])
    bench.run_command("load")
    process = bench.start_command("run", duration_seconds=3600, rate=5000)
    write_count = count_writes()
    wait_until(lambda: count_writes() > write_count)
    old_password = PASSWORDS["read-write"]
    with cluster.open_socket() as old_connection:
        assert execute_command(old_connection, "AUTH", old_password) == b"+OK\r\n"
        for template in ("{old}\nnew {old}\n", "new {old}\n{old}\n", "new {old}\n"):
            assert execute_command(old_connection, "PING") == b"+PONG\r\n"
            secret_paths["read-write"].write_text(template.format(old=old_password))
            secret_paths["peer"].write_text(template.format(old=PEER_SECRET))
            reload_nodes(cluster)
            cluster.run_cli("put", "key", template, "--password-file", secret_paths["read-write"])
        assert old_connection.recv(1) == b""
    cluster.run_cli("get", "key", environment=get_environment("read-write"), expected_status=1)
    write_count = count_writes()
    wait_until(lambda: count_writes() > write_count)
    process.send_signal(signal.SIGINT)
    report = read_report(process)
    assert report["updates"]["count"] > 0
    assert report["updates"]["errors"] == report["lookups"]["errors"] == {}

    cluster.run_local("stop-node", "--node", 2)
    cluster.run_local("start")


def test_failed_reload_changes_nothing(role_cluster, secret_paths):
    secret_paths["read-only"].write_text("another password")
    secret_paths["admin"].write_text("")
    assert f"{secret_paths['admin']} is empty" in reload_node(role_cluster, 0)
    assert role_cluster.connect_to_node(password=PASSWORDS["read-only"]).ping()


def test_unauthenticated_connections_yield_to_real_clients(role_cluster):
    client = role_cluster.connect_to_node(password=PASSWORDS["read-only"])
    client_id = client.client_id()
    with contextlib.ExitStack() as stack:
        for _ in range(200):
            stack.enter_context(role_cluster.open_socket()).sendall(b"*2\r\n$4\r\nAUTH\r\n$99\r\n")
        assert role_cluster.connect_to_node(password=PASSWORDS["read-write"]).ping()
        wait_until(lambda: client.info("security")["unauthenticated_clients"] == 0)
    assert client.client_id() == client_id
    assert client.info("stats")["rejected_connections"] == 0


@pytest.mark.parametrize("environment, expected_error", [
    ({"SLOTKV_PASSWORD": "s3cr3t", "SLOTKV_ADMIN_PASSWORD": "s3cr3t"}, "must differ"),
    ({"SLOTKV_READ_ONLY_PASSWORD": "s3cr3t"}, "also needs a read-write one"),
])
def test_contradictory_passwords_are_refused(programs, environment, expected_error):
    flags = format_flags(node=0, data_directory="d", etcd="127.0.0.1:1", memory="1GiB", disk="1GiB")
    error = programs.get_error("slotkv-server", "--check-config", *flags, environment=environment)
    assert expected_error in error and "s3cr3t" not in error


def test_read_only_role_can_dump_but_not_restore(role_cluster, tmp_path):
    path = tmp_path / "all.dump"
    role_cluster.run_cli("put", "dumped", "value", environment=get_environment("read-write"))
    role_cluster.run_cli("dump", path)
    role_cluster.run_cli("del", "dumped", environment=get_environment("read-write"))
    result = role_cluster.run_cli("restore", path, "--merge", expected_status=1)
    assert "read-only" in result.stderr
    role_cluster.run_cli("restore", path, "--merge", environment=get_environment("read-write"))
    assert role_cluster.run_cli("get", "dumped").stdout == b"value"
