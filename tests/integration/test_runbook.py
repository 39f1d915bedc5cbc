"""The deployment in docs/operations.md protects etcd, and keeps the admin role from clients."""

import pathlib
import re
import textwrap

RUNBOOK_PATH = pathlib.Path(__file__).parents[2] / "docs/operations.md"


def test_deployment_restricts_etcd_and_the_admin_role(cluster, other_cluster, tmp_path):
    blocks = re.findall(r"```sh\n(.*?)```", RUNBOOK_PATH.read_text(), re.DOTALL)
    set_up_script, node_script = map(textwrap.dedent, blocks[:2])
    cluster.create(cores=1)
    etcd_address = cluster.get_local_status()["etcd"][0]["address"]
    etcdctl = ["etcdctl", "--endpoints", etcd_address, "--command-timeout=60s"]
    commands = [process.cmdline() for process in cluster.get_processes(0, 1, 2)]
    cluster.kill_processes(0, 1, 2)
    cluster.programs.run_command(*etcdctl, "del", "--prefix", "/slotkv/")

    script = re.sub(r"10\.0\.0\.1\S+", etcd_address, set_up_script).replace("nodes 4", "nodes 3")
    cluster.programs.run_command("sh", "-ec", f'cd "{tmp_path}"\n{script}',
                                 environment={"ETCDCTL_COMMAND_TIMEOUT": "60s"})
    flags = [f"--{key.replace('_', '-')}={value.replace('/etc/slotkv', str(tmp_path))}"
             for key, value in re.findall(r'^(etcd_user|\w+_file) = "(.*)"', node_script, re.M)]
    for node, command in enumerate(commands):
        for path in cluster.get_data_directory(node).iterdir():
            path.unlink()
        cluster.start_server(node, command + flags)

    def run_cli(password_name, *arguments, **options):
        return cluster.run_cli(*arguments, "--password-file", tmp_path / password_name, **options)

    run_cli("client-read-only-password", "cluster", "wait-healthy")
    run_cli("client-password", "put", "key", "value")
    assert "NOPERM" in run_cli("client-password", "cluster", "rebalance", expected_status=1).stderr
    run_cli("client-admin-password", "cluster", "rebalance")
    assert "user name is empty" in cluster.programs.get_error(*etcdctl, "del", "/slotkv/head")

    other_cluster.programs.environment["SLOTKV_PASSWORD"] = (tmp_path / "password").read_text()
    other_cluster.create(cores=1)
    result = other_cluster.run_cli("put", "key", "value", "--password-file",
                                   tmp_path / "client-password", expected_status=1)
    assert "does not belong to cluster" in result.stderr
