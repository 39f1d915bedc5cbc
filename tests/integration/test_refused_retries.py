"""The refusal of a retry is final, so a first attempt that arrives later has no effect."""

import numpy
import pytest

from harness.batch_proxy import open_batch_proxy
from harness.bulk import connect_native_client, import_client_package
from harness.catalog import RowStatus, encode_row_key, send_to_leaders
from harness.programs import TIMEOUT_SECONDS, wait_until
from harness.wire import FrameType

ONES = numpy.ones((1, 4), "float32")
ROW_SIZE_MISMATCH = 16
# The headers of the item, the update and the mutation, the key and the operand.
UPDATE_ITEM_BYTES = 24 + 8 + 8 + 16 + ONES.nbytes


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_wrong_row_size_of_a_retry_decides_a_late_first_attempt(cluster, restarts_nodes):
    slotkv = import_client_package()
    attempts = []

    def drop_first_attempt(body):
        attempts.append(body[-UPDATE_ITEM_BYTES:])
        return len(attempts) > 1

    def send_first_attempt():
        statuses = send_to_leaders(cluster, FrameType.WRITE, {key: attempts[0]})
        return statuses & {RowStatus.OK, ROW_SIZE_MISMATCH}

    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        table = client.create_table("items", "float32", 4)
        key = encode_row_key(table.version, 1)
        client.put(key, b"short")
        with (open_batch_proxy(cluster) as proxy,
              slotkv.Client(proxy.seed, password="", timeout=TIMEOUT_SECONDS) as proxied_client):
            proxy.filter_write = drop_first_attempt
            with pytest.raises(slotkv.RowSizeError):
                proxied_client.open_table("items").add_rows([1], ONES)
        table.put_rows([1], ONES)
        if restarts_nodes:
            cluster.kill_processes(0, 1, 2)
            cluster.run_local("start")
            cluster.wait_until_settled()
        assert wait_until(send_first_attempt) == {ROW_SIZE_MISMATCH}
        assert table.get_rows([1])[0].tolist() == ONES.tolist()
