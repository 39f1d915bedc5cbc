"""Threads share one native client through restarts, so that the sanitizer builds see its races."""

import pytest

from harness.programs import finish_process

NODES = range(3)


@pytest.mark.smoke
def test_threads_share_a_client_through_restarts(cluster):
    cluster.create()
    client = cluster.programs.start_process(
        "slotkv-shared-client", *map(cluster.get_address, NODES))

    def wait_for_rounds():
        client.stdin.write(b"\n")
        client.stdin.flush()
        assert client.stdout.readline() == b"ok\n", client.stderr.read().decode()

    for node in NODES:
        cluster.wait_until_settled()
        wait_for_rounds()
        if node == 1:
            cluster.run_local("stop-node", "--node", node)
        else:
            cluster.kill_processes(node)
        wait_for_rounds()
        cluster.run_local("start-node", "--node", node)
    cluster.wait_until_settled()
    wait_for_rounds()
    assert finish_process(client).stderr == ""
