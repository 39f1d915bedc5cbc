"""A client's copies and bulk calls connect while its only seed is down."""

import multiprocessing
import pickle

import numpy as np
import slotkv
from harness.bulk import connect_native_client


def test_copies_of_a_client_do_not_need_its_seed(cluster, tmp_path):
    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        client.put("key", "value")
        cluster.kill_processes(0)
        with pickle.loads(pickle.dumps(client)) as copy:
            assert copy.get("key") == b"value"
        child = multiprocessing.get_context("fork").Process(target=client.put, args=("key", "new"))
        child.start()
        child.join()
        assert client.get("key") == b"new"
        assert client.import_batches("table", [np.ones((1, 1), "f4")]).get_rows(0)[1]
        slotkv.dump(client, tmp_path / "dump")
        assert (tmp_path / "dump").exists()
