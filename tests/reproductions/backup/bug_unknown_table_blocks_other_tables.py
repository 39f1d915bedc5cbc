"""After a return to a cold copy, one stale handle fails the rows of all tables of its call.

The control drops the second table instead of returning to the copy.
"""

import shutil
import subprocess

import numpy
import slotkv
from harness import IS_CONTROL, Cluster, log_message, run_test, start_process

ROW_COUNT = 100


def restart_cluster(cluster, change_directory):
    for node in range(3):
        cluster.stop_node(node)
    cluster.etcd.kill()
    cluster.etcd.wait()
    change_directory()
    cluster.etcd = start_process(
        cluster.etcd.args, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    for node in range(3):
        cluster.start_node(node)
    cluster.wait_until_healthy()


def check_other_table():
    cluster = Cluster(memory="96MiB")
    copy_directory = cluster.directory.with_name("copy")

    def restore_copy():
        shutil.rmtree(cluster.directory)
        copy_directory.rename(cluster.directory)

    client = cluster.create_client()
    ids, rows = numpy.arange(ROW_COUNT), numpy.ones((ROW_COUNT, 1), "int8")
    kept_table = client.create_table("kept", "int8", 1)
    kept_table.put_rows(ids, rows)
    restart_cluster(
        cluster, lambda: subprocess.run(["cp", "-a", cluster.directory, copy_directory], check=True)
    )
    lost_table = client.create_table("lost", "int8", 1)
    if IS_CONTROL:
        client.drop_table(lost_table)
    else:
        restart_cluster(cluster, restore_copy)
    if not kept_table.get_rows(ids)[1].all():
        raise RuntimeError("the kept table has lost rows")
    try:
        client.get_rows([(kept_table, ids), (lost_table, ids)], timeout=3)
    except slotkv.RequestError as error:
        log_message(repr(error))
        statuses = error.statuses[:ROW_COUNT]
        if not numpy.isin(statuses, [slotkv.Status.OK, slotkv.Status.TIMEOUT]).all():
            raise
        failed_count = int((statuses == slotkv.Status.TIMEOUT).sum())
        return f"{failed_count} of the kept table's {ROW_COUNT} rows fail" if failed_count else None
    raise RuntimeError("the lookup in the lost table has succeeded")


run_test(check_other_table)
