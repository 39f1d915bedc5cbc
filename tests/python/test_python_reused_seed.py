"""A new client cannot tell that another cluster has taken the address of its only seed."""

import shutil

import slotkv
from harness.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("nothing that the client knows names its cluster")
def test_new_client_does_not_use_another_cluster_at_its_seed(cluster):
    cluster.create()
    cluster.run_cli("put", "key", "own")
    cluster.stop_and_check_logs()
    shutil.rmtree(cluster.directory)
    cluster.create()
    cluster.run_cli("put", "key", "foreign")
    try:
        client = slotkv.Client(cluster.seed, password="", timeout=120)
    except slotkv.WrongClusterError:
        return
    with client:
        value = client.get("key")
    with expect_known_bug():
        assert value != b"foreign"
