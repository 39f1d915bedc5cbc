"""Helpers for the scenarios of imports and restores."""

import shutil
import subprocess

import numpy as np
from harness import require_condition

ROW_COUNT = 4000
IDS = np.arange(ROW_COUNT)


def make_rows(value, row_count=ROW_COUNT):
    return np.full((row_count, 4), value, "float32")


def count_values(client, name="items", ids=IDS):
    """Returns the count of the live version's rows for each first element."""
    rows, mask = client.open_table(name).get_rows(ids)
    values, counts = np.unique(rows[mask][:, 0], return_counts=True)
    return dict(zip(values.tolist(), counts.tolist()))


def stop_cluster(cluster):
    cluster.stop_etcd()
    cluster.stop_nodes(*cluster.list_running_nodes())


def restart_cluster(cluster):
    cluster.start_etcd()
    for node in range(cluster.node_count):
        cluster.start_node(node)
    require_condition(cluster.wait_until_settled(), "the restarted cluster did not settle")


def take_cold_copy(cluster):
    """Copies the directories of etcd and of all nodes, and returns a function that rolls back."""
    stop_cluster(cluster)
    paths = [path for path in cluster.directory.iterdir() if path.is_dir()]
    for path in paths:
        subprocess.run(["cp", "-a", "--reflink=never", path, f"{path}.copy"], check=True)
    restart_cluster(cluster)

    def roll_back():
        stop_cluster(cluster)
        for path in paths:
            shutil.rmtree(path)
            path.with_suffix(".copy").rename(path)
        restart_cluster(cluster)

    return roll_back
