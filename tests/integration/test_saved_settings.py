"""What a reload applies, and what a local cluster keeps in its directory."""

import os
import shutil

import pytest
import redis

from harness.reload import reload_node

OLD_PASSWORD = "old-password-0123456789"
NEW_PASSWORD = "new-password-0123456789"


@pytest.fixture
def password_path(cluster, tmp_path):
    path = tmp_path / "password"
    path.write_text(OLD_PASSWORD)
    cluster.programs.environment["SLOTKV_PASSWORD"] = OLD_PASSWORD
    return path


def is_accepted(cluster, password):
    try:
        return cluster.connect_to_node(password=password).ping()
    except (redis.AuthenticationError, redis.ResponseError):
        return False


def test_pinned_node_reloads_its_password(cluster, password_path):
    # The main thread moves to the other processors.
    cpus = min(os.sched_getaffinity(0))
    cluster.create(cores=1, cpus=cpus, server_option=f"password_file={password_path}")
    password_path.write_text(NEW_PASSWORD)
    assert reload_node(cluster, 0).startswith("Reloaded")
    assert is_accepted(cluster, NEW_PASSWORD)
    assert not is_accepted(cluster, OLD_PASSWORD)


def test_local_commands_use_the_password_file_of_their_nodes(cluster, password_path):
    del cluster.programs.environment["SLOTKV_PASSWORD"]
    cluster.run_local("start", f"--base-port={cluster.base_port}", "--cores=1", "--memory=64MiB",
                      "--disk=128MiB", f"--server-option=password_file={password_path}")
    cluster.run_local("stop-node", "--node=0")
    cluster.run_local("start-node", "--node=0")
    assert is_accepted(cluster, OLD_PASSWORD)


def test_reload_of_a_deeply_dotted_key_fails(cluster, password_path, tmp_path):
    path = tmp_path / "credentials.toml"
    path.write_text("")
    cluster.create(server_option=f"credentials_file={path}")
    path.write_text("a." * 100_000 + "a = 1")
    assert "more than 256 dots" in reload_node(cluster, 0)
    assert is_accepted(cluster, OLD_PASSWORD)


def test_reload_of_a_truncated_configuration_keeps_the_secrets(cluster, password_path, tmp_path):
    admin_path = tmp_path / "admin"
    admin_path.write_text(NEW_PASSWORD)
    lines = [f'password_file = "{password_path}"', f'admin_password_file = "{admin_path}"',
             f'peer_secret_file = "{admin_path}"']
    path = tmp_path / "node.toml"
    path.write_text("\n".join(lines))
    cluster.create(cores=1, server_option=f"config={path}")
    for line_count, line in enumerate(lines):
        path.write_text("\n".join(lines[:line_count]))
        assert f"{line.split()[0]} is no longer set" in reload_node(cluster, 0)
    assert is_accepted(cluster, NEW_PASSWORD)
    path.write_text("\n".join(lines))
    assert reload_node(cluster, 0).startswith("Reloaded")


def test_flag_replaces_a_saved_server_option(cluster):
    cluster.create(cores=1, server_option="memory=96MiB")
    cluster.kill_processes(0)
    cluster.run_local("start", "--memory=128MiB")
    command = cluster.get_processes(0)[0].cmdline()
    assert [flag for flag in command if flag.startswith("--memory")] == ["--memory=128MiB"]


def test_deeply_nested_digest_request_is_refused(shared_cluster):
    request = '{"command":"digest","positions":' + "[" * 260_000 + "]" * 260_000 + "}"
    with pytest.raises(redis.ResponseError, match="nested 260001 levels deep"):
        shared_cluster.connect_to_node().execute_command("SLOTKV", "ADMIN", request)


def test_server_options_are_merged_by_key(cluster, password_path):
    def restart_node(*options):
        cluster.kill_processes(0)
        cluster.run_local("start", *(f"--server-option={option}" for option in options))
        return cluster.get_processes(0)[0].cmdline()

    cluster.create(server_option=f"password_file={password_path}")
    command = restart_node("log_level=warning", "scrub_period=1h")
    assert {f"--password-file={password_path}", "--log-level=warning"} <= set(command)
    command = restart_node("log-level=info", "scrub_period=")
    assert command[-2:] == [f"--password-file={password_path}", "--log-level=info"]


@pytest.mark.parametrize(
    "flag", ["--server-option=unknown=1", "--server-option=tls", "--disk=1MiB"]
)
def test_refused_setting_is_not_saved(cluster, flag):
    cluster.create()
    cluster.run_local("start", flag, expected_status=1)
    cluster.kill_processes(0)
    cluster.run_local("start")


def test_copy_of_a_running_cluster_is_stopped(cluster, tmp_path):
    cluster.create()
    pids = cluster.get_pids()
    copy_path = tmp_path / "copy"
    shutil.copytree(cluster.directory, copy_path, ignore=shutil.ignore_patterns("data"))
    command = ["slotkv", "local", "start", "--directory", copy_path]
    assert "cannot listen on port" in cluster.programs.get_error(*command)
    cluster.programs.run_command("slotkv", "local", "stop", "--directory", copy_path)
    assert cluster.get_pids() == pids

    renamed_path = cluster.directory.with_name("renamed")
    cluster.directory.rename(renamed_path)
    try:
        status = cluster.programs.run_command(
            "slotkv", "local", "status", "--directory", renamed_path
        ).stdout
    finally:
        renamed_path.rename(cluster.directory)
    assert b"stopped" not in status
