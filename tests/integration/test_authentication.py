"""Clients need the password and nodes need the peer secret. Neither reaches a log or argv."""

import pytest
import redis

from harness.bench import Bench
from harness.wire import ErrorCode, FrameType, encode_frame, encode_put_frame, read_error

PASSWORD = "client pass phrase 7391"
PEER_SECRET = "peer secret 2846"


@pytest.fixture
def protected_cluster(cluster):
    cluster.programs.environment |= {"SLOTKV_PASSWORD": PASSWORD, "SLOTKV_PEER_SECRET": PEER_SECRET}
    cluster.create()
    cluster.run_cli("put", "key", "value")
    yield cluster
    command_lines = [" ".join(process.cmdline()) for process in cluster.get_processes(0, 1)]
    for text in [*cluster.read_node_logs().values(), *command_lines]:
        assert PASSWORD not in text and PEER_SECRET not in text


def test_clients_need_the_password(protected_cluster, tmp_path):
    cluster = protected_cluster
    with pytest.raises(redis.AuthenticationError):
        cluster.connect_to_node().set("key", "replaced")
    with pytest.raises(redis.RedisError, match="invalid username-password pair"):
        cluster.connect_to_node(password=PASSWORD + "x").set("key", "replaced")
    for frame in (encode_put_frame([(b"key", b"replaced")]), encode_frame(FrameType.HELLO, b"x")):
        with cluster.open_socket() as connection:
            connection.sendall(frame)
            assert read_error(connection.makefile("rb"))[0] == ErrorCode.UNAUTHENTICATED
    for password in ("", "wrong"):
        for command in (["del", "key"], ["cluster", "status"]):
            result = cluster.run_cli(
                *command, environment={"SLOTKV_PASSWORD": password}, expected_status=1
            )
            assert "password" in result.stderr

    assert cluster.connect_to_cluster(password=PASSWORD).get("key") == b"value"
    password_file = tmp_path / "password"
    password_file.write_text(PASSWORD + "\r\n", encoding="utf-8-sig")
    result = cluster.run_cli(
        "get", "key", "--password-file", password_file, environment={"SLOTKV_PASSWORD": ""}
    )
    assert result.stdout == b"value"
    Bench(cluster, "contended", key_count=100).run_command("load")


def test_node_with_another_peer_secret_does_not_become_a_voter(protected_cluster):
    cluster = protected_cluster
    cluster.run_local("stop-node", "--node", 2)
    cluster.run_local("start-node", "--node", 2, environment={"SLOTKV_PEER_SECRET": "other"})
    cluster.run_cli("cluster", "wait-healthy", "--timeout", 5, expected_status=1)
    assert "secret" in list(cluster.read_node_logs().values())[2]
    cluster.run_cli("put", "key", "new value", "--timeout", 120)

    cluster.run_local("stop-node", "--node", 2)
    cluster.run_local("start")
    assert cluster.run_cli("get", "key").stdout == b"new value"
