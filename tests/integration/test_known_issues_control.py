"""Open bugs of the control plane. See the known issues in README.md."""

from harness.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("two restarted replicas cannot prove that neither is old")
def test_two_intact_replicas_serve_after_a_power_loss(cluster):
    cluster.create(cores=1)
    cluster.run_cli("put", "key", "value")
    cluster.kill_processes(0, 1, 2)
    for node in (0, 1):
        cluster.run_local("start-node", "--node", node)
    with expect_known_bug(match="exited with 1"):
        assert cluster.run_cli("get", "key", "--timeout", 5).stdout == b"value"
