"""Row updates on flash, through faults, and in dumps and exports."""

import concurrent.futures
import datetime
import threading

import numpy

from harness.bulk import connect_native_client, export_table, import_arrays, import_client_package


def compute_adagrad_row(step_count):
    """Returns an element after `step_count` gradients of 1, with a learning rate of 1."""
    steps = 1 / numpy.sqrt(numpy.arange(1, step_count + 1, dtype=numpy.float32))
    return -numpy.cumsum(steps, dtype=numpy.float32)[-1]


def apply_unit_gradients(table, ids):
    table.apply_gradients(ids, numpy.ones((len(ids), table.dimension), numpy.float32), 1)


def test_updates_rows_that_exceed_the_memory(cluster):
    cluster.create(memory="128MiB", cores=1, disk="1GiB")
    ids = numpy.arange(2000)
    with connect_native_client(cluster) as client:
        optimizer = import_client_package().Adagrad()
        table = client.create_table("items", "float32", 8192, optimizer=optimizer)
        for _ in range(2):
            apply_unit_gradients(table, ids)
        assert cluster.connect_to_node().info()["flash_reads"] > 0
        assert numpy.all(table.get_rows(ids)[0] == compute_adagrad_row(2))


def test_updates_apply_once_through_a_kill_and_a_rebalance(cluster):
    cluster.create()
    ids = numpy.arange(50)
    is_stopped = threading.Event()

    def train(table):
        step_count = 0
        while step_count == 0 or not is_stopped.wait(0.01):
            apply_unit_gradients(table, ids)
            step_count += 1
        return step_count

    with connect_native_client(cluster) as client, concurrent.futures.ThreadPoolExecutor(8) as pool:
        optimizer = import_client_package().Adagrad()
        table = client.create_table("items", "float32", 4, optimizer=optimizer)
        trainers = [pool.submit(train, table) for _ in range(8)]
        try:
            cluster.run_local("add-node")
            cluster.kill_processes(1)
            cluster.run_local("start-node", "--node", "1")
            cluster.run_cli("cluster", "wait-healthy")
            cluster.run_cli("cluster", "rebalance")
        finally:
            is_stopped.set()
        step_count = sum(trainer.result() for trainer in trainers)
        assert numpy.all(table.get_rows(ids)[0] == compute_adagrad_row(step_count))


def test_dump_keeps_the_optimizer_state_and_export_omits_it(cluster, tmp_path):
    cluster.create()
    slotkv = import_client_package()
    options = dict(initializer=slotkv.Uniform(0.1, seed=4), optimizer=slotkv.RowwiseAdagrad(),
                   ttl=datetime.timedelta(days=1))
    ids = numpy.arange(100)
    with connect_native_client(cluster) as client:
        table = client.create_table("items", "float32", 4, **options)
        initial_row = table.get_rows([100])[0]
        import_arrays(cluster, tmp_path, "items", ids, numpy.zeros((100, 4), numpy.float32))
        assert all(client.get_with_expiry(key)[1] for key in client.scan_keys())
        apply_unit_gradients(table, ids)
        exported_rows = numpy.load(export_table(cluster, tmp_path, "items").rows)
        assert exported_rows.tolist() == [[-1] * 4] * 100
        cluster.run_cli("dump", tmp_path / "all.dump")
        client.drop_table("items")
        cluster.run_cli("restore", tmp_path / "all.dump")

        table = client.open_table("items")
        assert {name: getattr(table, name) for name in options} == options
        assert numpy.array_equal(table.get_rows([100])[0], initial_row)
        apply_unit_gradients(table, ids)
        assert numpy.all(table.get_rows(ids)[0] == compute_adagrad_row(2))
