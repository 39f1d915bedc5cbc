"""MGET across slots and SLOTKV GETROWS work on every node."""

import numpy
import pytest
import redis

from harness.bulk import import_arrays, make_rows
from harness.programs import MAX_VALUE_BYTES


@pytest.mark.parametrize("topology", ["single", "leaders"])
def test_every_node_returns_keys_and_rows_of_all_slots(cluster, tmp_path, topology):
    cluster.create(server_option=f"resp-topology={topology}")
    cluster.wait_until_settled()
    ids = numpy.arange(0, 60_000, 3)
    rows = make_rows(len(ids), 1)
    import_arrays(cluster, tmp_path, "items", ids, rows)
    expected_rows = {int(row_id): row.tobytes() for row_id, row in zip(ids, rows)}
    values = {}
    for node in range(3):
        keys = cluster.list_keys_of_leader(node, 4)
        for key, size in zip(keys, [0, 500, MAX_VALUE_BYTES, MAX_VALUE_BYTES]):
            values[key] = bytes([len(values)]) * size
            assert cluster.connect_to_node(node).set(key, values[key])

    for node in range(3):
        client = cluster.connect_to_node(node)
        for count in (100, 65536):
            keys = [b"absent-%040d" % index for index in range(count - len(values))] + list(values)
            assert client.mget(keys) == [values.get(key) for key in keys]
            assert (client.execute_command("SLOTKV", "GETROWS", "items", *range(count))
                    == [expected_rows.get(row_id) for row_id in range(count)])
    cluster.run_cli("table", "drop", "items")
    for node in range(3):
        with pytest.raises(redis.ResponseError, match="no such table 'items'"):
            cluster.connect_to_node(node).execute_command("SLOTKV", "GETROWS", "items", 0)
