"""A client that names its cluster uses no other one, also if both accept its secret."""

import pytest
import redis

from harness.bulk import import_client_package
from harness.programs import format_flags, wait_until

SECRET = "secret-of-both-clusters"
OTHER_ID = "0" * 32


def create_cluster(cluster, password):
    """Returns the ID of the new cluster."""
    cluster.programs.environment["SLOTKV_PASSWORD"] = password
    cluster.create(cores=1)
    return cluster.get_cluster_status()["cluster_id"]


def send_pipeline(cluster, *commands):
    """Returns all that node 0 replies until it closes the connection, or None if it is down."""
    try:
        with cluster.open_socket() as connection:
            connection.sendall(b"".join(redis.Connection().pack_commands([*commands, ["QUIT"]])))
            return connection.makefile("rb").read()
    except ConnectionRefusedError:
        return None


@pytest.mark.parametrize("secret", [SECRET, ""])
def test_outdated_seed_gets_no_request(cluster, other_cluster, secret):
    slotkv = import_client_package()
    cluster_id = create_cluster(cluster, secret)
    create_cluster(other_cluster, secret)
    password = f"{cluster_id}:{secret}"
    refusal = f"does not belong to cluster {cluster_id}"

    for login in (["AUTH", password], ["HELLO", 3, "AUTH", "default", password]):
        replies = send_pipeline(other_cluster, login, ["SET", "key", "resp"])
        assert replies == f"-WRONGPASS the node {refusal}\r\n".encode()
    assert cluster.connect_to_cluster(password=password).set("key", "resp")

    for options in ({"password": password}, {"password": secret, "cluster_id": cluster_id}):
        with pytest.raises(slotkv.ConnectError, match=cluster_id):
            slotkv.Client(other_cluster.seed, **options)
        with slotkv.Client([other_cluster.seed, cluster.seed], **options) as client:
            assert client.get("key") == b"resp"

    for flags, environment in (([], {"SLOTKV_PASSWORD": password}),
                               ([], {"SLOTKV_CLUSTER_ID": cluster_id}),
                               (["--cluster-id", cluster_id], {"SLOTKV_PASSWORD": password})):
        for command in (["put", "key", "cli"], ["cluster", "rebalance"], ["table", "list"]):
            result = other_cluster.run_cli(*command, *flags, environment=environment,
                                           expected_status=1)
            assert cluster_id in result.stderr
            cluster.run_cli(*command, *flags, environment=environment)

    with slotkv.Client(other_cluster.seed, password=secret) as client:
        assert client.get("key") is None


def test_pinned_password_needs_the_secret(cluster):
    cluster_id = create_cluster(cluster, SECRET)
    for password in (f"{cluster_id}:", f"{cluster_id}:wrong", cluster_id):
        replies = send_pipeline(cluster, ["AUTH", password], ["GET", "key"]).splitlines()
        assert [reply.split()[0] for reply in replies] == [b"-WRONGPASS", b"-NOAUTH", b"+OK"]


@pytest.mark.parametrize("key", ["password", "read_only_password", "admin_password"])
def test_node_refuses_a_pinned_password_as_its_own(programs, tmp_path, key):
    password = f"{OTHER_ID}:{SECRET}"
    path = tmp_path / "password"
    path.write_text(f"rotated\n{password}\n")
    flags = format_flags(node=0, data_directory="d", etcd="127.0.0.1:1", memory="1GiB", disk="1GiB")
    for extra_flags, environment in ((format_flags(**{f"{key}_file": path}), {}),
                                     ([], {f"SLOTKV_{key.upper()}": password})):
        error = programs.get_error("slotkv-server", "--check-config", *flags, *extra_flags,
                                   environment={"SLOTKV_PASSWORD": "plain", **environment})
        assert "give the node only SECRET" in error and SECRET not in error


def test_node_without_etcd_checks_the_cluster_of_its_directory(cluster):
    cluster_id = create_cluster(cluster, SECRET)
    command = cluster.get_processes(0)[0].cmdline()
    cluster.kill_processes(0, 1, 2, 3)

    def authenticate(expected_id):
        return wait_until(lambda: send_pipeline(cluster, ["AUTH", f"{expected_id}:{SECRET}"]))

    process = cluster.start_server(0, command)
    assert authenticate(cluster_id).startswith(b"+OK")
    assert authenticate(OTHER_ID).startswith(b"-WRONGPASS")
    process.kill()
    process.wait()
    for path in cluster.get_data_directory(0).iterdir():
        path.unlink()
    cluster.start_server(0, command)
    assert authenticate(cluster_id).startswith(b"-LOADING")


def test_malformed_cluster_id_is_refused(programs):
    assert "32 lowercase" in programs.get_error("slotkv", "get", "key", "--cluster-id=production")
