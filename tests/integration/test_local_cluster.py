"""`slotkv local`, and `slotkv cluster init` with hand-started servers."""

import os

import psutil
import pytest

from harness.cluster import DEFAULT_SETTINGS
from harness.ports import bind_port
from harness.programs import finish_process, format_flags


def list_affinities(process, name_prefix):
    return [os.sched_getaffinity(thread.id) for thread in process.threads()
            if psutil.Process(thread.id).name().startswith(name_prefix)]


def list_pinned_cpus(process):
    affinities = list_affinities(process, "loop-")
    return sorted({cpu for affinity in affinities if len(affinity) == 1 for cpu in affinity})


def test_start_restarts_only_stopped_processes(cluster):
    cluster.create(etcd_members=3)
    nodes = cluster.get_local_status()["nodes"]
    assert [(node["id"], node["address"]) for node in nodes] == [
        (node, cluster.get_address(node)) for node in range(3)
    ]
    assert cluster.get_cluster_status()["slots"]["healthy"] == 16384
    old_pids = cluster.get_pids()
    assert len(old_pids) == 6 and all(old_pids)

    cluster.run_local("stop-node", "--node", 1)
    cluster.kill_processes(4)
    assert [index for index, pid in enumerate(cluster.get_pids()) if pid is None] == [1, 4]
    assert cluster.run_local("status").stdout.count(b"stopped") == 2

    cluster.run_local("start")
    new_pids = cluster.get_pids()
    assert all(new_pids)
    assert [index for index in range(6) if new_pids[index] != old_pids[index]] == [1, 4]
    assert f"--memory={DEFAULT_SETTINGS['memory']}" in cluster.get_processes(1)[0].cmdline()

    cluster.get_processes(2)[0].suspend()
    cluster.run_local("stop")
    assert not any(cluster.get_pids())


def test_added_node_holds_no_slots(cluster):
    cluster.create()
    cluster.run_local("add-node")
    assert cluster.get_local_status()["nodes"][3]["address"] == cluster.get_address(3)
    cluster.seed = cluster.get_address(3)
    assert [node["replicas"] for node in cluster.get_cluster_status()["nodes"]] == [16384] * 3 + [0]
    cluster.run_cli("put", "key", "value")
    assert cluster.run_cli("get", "key").stdout == b"value"


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="pinning needs 2 processors to show")
def test_nodes_take_the_listed_cpus_in_turn(cluster):
    first_cpu, second_cpu = sorted(os.sched_getaffinity(0))[:2]
    cluster.create(cores=1, cpus=f"{first_cpu},{second_cpu}")
    assert [list_pinned_cpus(process) for process in cluster.get_processes(0, 1, 2)] == [
        [first_cpu], [second_cpu], [first_cpu]
    ]
    spare_cpus = os.sched_getaffinity(0) - {first_cpu, second_cpu}
    [process] = cluster.get_processes(0)
    assert list_affinities(process, "control") == [spare_cpus or {first_cpu}]


@pytest.mark.parametrize("port_offset", [1, 42, 80], ids=["client", "peer", "etcd"])
def test_port_in_use_is_named_and_nothing_starts(cluster, port_offset):
    port = cluster.base_port + port_offset
    with bind_port(port):
        error = cluster.create(expected_status=1).stderr
    assert f"port {port}" in error and "Address already in use" in error
    assert list(cluster.directory.iterdir()) == []


@pytest.mark.parametrize("setting", ["memory", "disk"])
def test_refused_setting_of_a_new_cluster_is_quoted_and_not_saved(cluster, setting):
    error = cluster.create(expected_status=1, **{setting: "1MiB"}).stderr
    assert setting in error.split("slotkv-server: ")[1]
    assert not list(cluster.directory.iterdir())
    cluster.create()


def test_node_that_exits_at_start_is_quoted(cluster):
    data_path = cluster.directory / "node-0" / "data"
    data_path.parent.mkdir(parents=True)
    data_path.write_text("")
    error = cluster.create(expected_status=1).stderr
    assert "exited with status 1" in error
    assert "node-0/data" in error.split("slotkv-server: ")[1]
    assert not any(cluster.get_pids())
    data_path.unlink()
    cluster.create()


def test_invalid_commands_leave_the_cluster_running(cluster):
    cluster.create()
    pids = cluster.get_pids()
    for arguments, expected_error in [
        (["start", "--nodes=5"], "--nodes 5 differs from 3"),
        (["start", "--memory=much"], '--memory: "much" is not a size'),
        (["start-node", "--node=3"], "--node 3 does not exist"),
        (["stop-node", "--node=-1"], "--node -1 does not exist"),
    ]:
        assert expected_error in cluster.run_local(*arguments, expected_status=1).stderr
    assert cluster.get_pids() == pids


@pytest.mark.parametrize("command", ["status", "stop", "add-node"])
def test_directory_without_a_cluster_is_named(programs, tmp_path, command):
    error = programs.get_error("slotkv", "local", command, "--directory", tmp_path)
    assert f"{tmp_path} holds no local cluster" in error


def test_stop_spares_a_process_that_reused_the_pid(cluster):
    cluster.create()
    cluster.kill_processes(0)
    unrelated_process = cluster.programs.start_process("cat")
    record_path = cluster.directory / "node-0" / "process"
    _, start_time_and_boot = record_path.read_text().split(" ", 1)
    record_path.write_text(f"{unrelated_process.pid} {start_time_and_boot}")

    assert cluster.get_pids()[0] is None
    cluster.run_local("stop")
    assert finish_process(unrelated_process, stdin=b"running").stdout == b"running"


def test_servers_with_config_files_form_a_second_cluster_in_one_etcd(cluster, tmp_path):
    cluster.create()
    cluster.run_cli("put", "key", "first cluster")
    etcd = cluster.get_local_status()["etcd"][0]["address"]
    programs = cluster.programs
    config_path = tmp_path / "node.toml"
    config_path.write_text(
        f'etcd = ["{etcd}"]\ncluster_name = "second"\nmemory = "64MiB"\ndisk = "128MiB"\ncores = 1'
    )
    servers = [
        programs.start_process("slotkv-server", "--config", config_path, *format_flags(
            node=node,
            data_directory=tmp_path / str(node),
            listen=cluster.get_address(10 + node),
            peer_listen=cluster.get_address(20 + node),
        ))
        for node in range(3)
    ]
    init_command = [
        "slotkv", "cluster", "init", *format_flags(etcd=etcd, nodes=3, cluster_name="second")
    ]
    programs.run_command(*init_command)
    assert "already" in programs.get_error(*init_command)

    seed_flag = f"--seed={cluster.get_address(10)}"
    programs.run_command("slotkv", "cluster", "wait-healthy", seed_flag)
    programs.run_command("slotkv", "put", "key", "second cluster", seed_flag)
    assert programs.run_command("slotkv", "get", "key", seed_flag).stdout == b"second cluster"
    assert cluster.run_cli("get", "key").stdout == b"first cluster"
    for server in servers:
        server.terminate()
    for server in servers:
        finish_process(server)
