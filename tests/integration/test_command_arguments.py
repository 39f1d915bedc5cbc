"""Arguments that are empty or start with a dash."""

import pytest


def run_key_command(cluster, command, *arguments, **options):
    return cluster.programs.run_command(
        "slotkv", command, "--seed", cluster.seed, *arguments, stdin=b"input", **options
    )


def test_option_that_ends_with_an_equals_sign_has_an_empty_value(shared_cluster):
    client = shared_cluster.connect_to_cluster()
    client.set("lock", "")
    run_key_command(shared_cluster, "put", "--if-equal=", "lock", "owner")
    run_key_command(shared_cluster, "put", "lock", "--if-equal=", "owner", expected_status=3)
    run_key_command(shared_cluster, "del", "--if-equal=", "lock", expected_status=3)
    assert client.get("lock") == b"owner"


@pytest.mark.parametrize("text", ["-hQ3x", "-h", "--help", "--", "++", "-x", "--if-equal="])
def test_value_like_an_option_is_stored_only_after_the_separator(shared_cluster, text):
    client = shared_cluster.connect_to_cluster()
    client.set("token", "old")
    status = 3 if text == "--if-equal=" else 1
    assert not run_key_command(shared_cluster, "put", "token", text, expected_status=status).stdout
    assert client.get("token") == b"old"
    run_key_command(shared_cluster, "put", "--", "token", text)
    assert client.get("token") == text.encode()
    run_key_command(shared_cluster, "put", "--if-equal", text, "token", "get")
    assert client.get("token") == b"get"


def test_key_like_the_help_option_is_refused(shared_cluster):
    assert not run_key_command(shared_cluster, "get", "-hQ3x", expected_status=1).stdout
    assert b"Usage: slotkv get" in run_key_command(shared_cluster, "get", "-h").stdout


def test_empty_key_and_value_are_stored(shared_cluster):
    run_key_command(shared_cluster, "put", "", "")
    assert shared_cluster.connect_to_cluster().get("") == b""


@pytest.mark.parametrize("arguments", [["--node", ""], ["--node="]])
def test_empty_number_is_not_zero(shared_cluster, arguments):
    error = shared_cluster.run_local("stop-node", *arguments, expected_status=1).stderr
    assert "--node: the value is empty" in error
    assert all(shared_cluster.get_pids())


def test_empty_server_flag_does_not_take_the_next_one(programs, tmp_path):
    error = programs.get_error(
        "slotkv-server", "--node=0", f"--data-directory={tmp_path}", "--etcd=127.0.0.1:1",
        "--memory=256MiB", "--disk=1GiB", "--check-config", "--password-file=", "--tls=off"
    )
    assert "--password-file: the value is empty" in error
