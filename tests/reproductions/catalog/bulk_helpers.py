"""Helpers for the scenarios of imports and restores."""

import shutil
import subprocess

import numpy as np
from harness import require_condition, wait_until

ROW_COUNT = 4000
IDS = np.arange(ROW_COUNT)


def make_rows(value, row_count=ROW_COUNT):
    return np.full((row_count, 4), value, "float32")


def save_array(cluster, name, array):
    path = cluster.directory / f"{name}.npy"
    np.save(path, array)
    return path


def run_successfully(cluster, *arguments):
    result = cluster.run_tool(*arguments)
    require_condition(result.returncode == 0, f"{arguments} failed: {result.stderr}")
    return result


def kill_tool(cluster, arguments, predicate):
    """Runs `slotkv ARGUMENTS` at 500 keys per second, and kills it once `predicate` holds."""
    process = subprocess.Popen(cluster.make_tool_command(*arguments, "--max-rate", 500))
    cluster.processes.append(process)
    require_condition(wait_until(predicate, 30) and process.poll() is None, "no run to interrupt")
    process.kill()
    process.wait()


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


def make_import_command(cluster, file_name, rows):
    return ["import", "--table", "items", "--rows", save_array(cluster, file_name, rows)]


def has_written_rows(client):
    """Returns whether the newest version of `items`, which may be hidden, has its row 100."""
    import slotkv

    try:
        return client.list_versions("items")[-1][0].get_rows(IDS[100:101])[1].all()
    except (slotkv.Error, IndexError):
        return False


def publish_version(client, value):
    version = client.create_version("items", "float32", 4)
    version.put_rows(IDS, make_rows(value))
    client.publish([version])
