"""MGET across slots and SLOTKV GETROWS work on every node."""

import numpy
import pytest
import redis

from harness.bulk import import_arrays, import_client_package, make_rows
from harness.programs import MAX_VALUE_BYTES
from harness.wire import encode_command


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


def test_rows_come_from_the_published_or_the_named_version(cluster):
    cluster.create()
    cluster.wait_until_settled()
    ids = numpy.arange(50)
    connections = [cluster.connect_to_node(node) for node in range(3)]
    expected_rows = {}
    with import_client_package().Client([cluster.seed]) as client:
        for value in range(3):
            table = client.create_version("items", "int8", 4)
            table.put_rows(ids, numpy.full((len(ids), 4), value, "int8"))
            client.publish([table])
            expected_rows["items"] = expected_rows[f"items@{table.version}"] = bytes([value]) * 4
            for connection in connections:
                for name, row in expected_rows.items():
                    assert (connection.execute_command("SLOTKV", "GETROWS", name, *ids.tolist())
                            == [row] * len(ids))


def test_publication_does_not_interrupt_a_long_reply(cluster):
    cluster.create()
    cluster.wait_until_settled()
    row_count, row_bytes = 20_000, 1000
    with (import_client_package().Client([cluster.seed]) as client,
          cluster.open_socket(0) as connection, connection.makefile("rb") as reader):
        tables = [client.create_version("items", "int8", row_bytes) for _ in range(2)]
        tables[0].put_rows(numpy.arange(100), numpy.zeros((100, row_bytes), "int8"))
        client.publish(tables[:1])
        ids = [b"%d" % (index % 100) for index in range(row_count)]
        connection.sendall(encode_command(b"SLOTKV", b"GETROWS", b"items", *ids))
        assert reader.readline() == b"*%d\r\n" % row_count
        client.publish(tables[1:])
        expected_rows = b"$%d\r\n%s\r\n" % (row_bytes, bytes(row_bytes)) * row_count
        assert reader.read(len(expected_rows)) == expected_rows
