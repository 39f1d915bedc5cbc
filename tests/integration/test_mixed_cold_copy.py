"""A cluster has returned to a cold copy, and one node gets a file of the discarded history."""

import shutil

PARTITION_FILE = "partition-0.data"


def test_file_of_a_discarded_history_reverts_no_write(cluster, tmp_path):
    def save_cluster(name):
        cluster.programs.run_command("cp", "-a", cluster.directory, tmp_path / name)

    def restore_cluster(name):
        shutil.rmtree(cluster.directory)
        cluster.programs.run_command("cp", "-a", tmp_path / name, cluster.directory)

    def write_value(value):
        """Runs the cluster for one put, and returns the version of its map."""
        cluster.run_local("start")
        cluster.wait_until_settled()
        cluster.connect_to_cluster().set("key", value)
        version = cluster.get_cluster_status()["version"]
        cluster.run_local("stop")
        return version

    cluster.create(cores=1)
    cluster.run_local("stop")
    save_cluster("copy")
    write_value("acknowledged")
    save_cluster("kept")
    kept_version = write_value("acknowledged")
    restore_cluster("copy")
    while write_value("discarded") <= kept_version:  # Each start skips a random count of versions.
        pass
    path = cluster.get_data_directory(2) / PARTITION_FILE
    path.rename(tmp_path / PARTITION_FILE)
    restore_cluster("kept")
    (tmp_path / PARTITION_FILE).replace(path)

    for _ in range(2):  # The first refusal must not hide the mismatch from the second start.
        result = cluster.run_local("start", expected_status=1)
        assert f"{PARTITION_FILE} has a commit of slot" in result.stderr
    path.unlink()
    cluster.run_local("start")
    cluster.wait_until_settled()
    assert cluster.connect_to_cluster().get("key") == b"acknowledged"
    cluster.run_cli("cluster", "verify")
