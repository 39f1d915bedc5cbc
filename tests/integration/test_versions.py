"""Versions of tables through the command line, with dumps, full disks and failures."""

import itertools
import json
import re

import numpy
import pytest
from redis.crc import key_slot

from harness.bulk import (ArrayFiles, connect_native_client, export_table, get_error,
                          get_write_position, import_client_package, kill_process_when, make_rows,
                          start_cli)
from harness.catalog import encode_row_key
from harness.programs import MIB, TIMEOUT_SECONDS
from harness.wire import fetch_replicas

IDS = numpy.arange(300)
OLD_ROWS, NEW_ROWS = (make_rows(len(IDS), 2, seed=seed) for seed in range(2))


def list_versions(cluster):
    entries = json.loads(cluster.run_cli("table", "list", "--json").stdout)["versions"]
    return {f"{entry['name']}@{entry['version']}": entry["state"] for entry in entries}


def import_version(cluster, files):
    output = cluster.run_cli("import", "--table", "items", "--new-version", *files.flags).stdout
    return re.search(r"items@\d+", output.decode())[0]


def test_import_publication_dump_and_drop(cluster, tmp_path):
    cluster.create()
    files = ArrayFiles(tmp_path, "input").save_arrays(IDS, OLD_ROWS)
    kill_process_when(
        start_cli(cluster, "import", "--table=items", "--new-version", "--max-rate=20",
                  *files.flags),
        lambda: get_write_position(cluster) > 0)
    [old] = list_versions(cluster)
    assert "unfinished import" in get_error(cluster, "table", "publish", old)
    new = import_version(cluster, files.save_arrays(IDS + 1000, NEW_ROWS))
    assert import_version(cluster, files.save_arrays(IDS, OLD_ROWS)) == old
    cluster.run_cli("table", "publish", old)
    cluster.run_cli("table", "publish", new, "--expected", old)
    staged = cluster.run_cli("table", "create-version", "items").stdout.decode().strip()
    cluster.run_cli("import", "--table", staged, "--rows", files.save_arrays(IDS, NEW_ROWS).rows)

    assert "NAME@VERSION" in get_error(cluster, "table", "publish", "items")
    assert "expected" in get_error(cluster, "table", "publish", staged, "--expected", old)
    assert "read-only" in get_error(cluster, "import", "--table", old, *files.flags)
    assert "no version 1" in get_error(cluster, "import", "--table=items@1", *files.flags)
    assert "is published" in get_error(cluster, "table", "drop", new)
    assert "has 3 versions" in get_error(cluster, "table", "drop", "items")
    cluster.kill_processes(0, 1, 2, 3)
    cluster.run_local("start")
    assert list_versions(cluster) == {old: "replaced", new: "live", staged: "staged"}

    cluster.run_cli("dump", tmp_path / "dump")
    cluster.run_cli("table", "drop", staged)
    cluster.run_cli("table", "drop", "items", "--all-versions")
    assert list_versions(cluster) == {}
    kill_process_when(start_cli(cluster, "restore", tmp_path / "dump", "--max-rate=20"),
                      lambda: list_versions(cluster))
    cluster.run_cli("restore", tmp_path / "dump")
    versions = list_versions(cluster)
    assert list(versions.values()) == ["replaced", "live", "staged"]
    contents = [(IDS, OLD_ROWS), (IDS + 1000, NEW_ROWS), (IDS, NEW_ROWS)]
    for version, arrays in zip(versions, contents):
        export_table(cluster, tmp_path, version).assert_contents(*arrays)


def test_publication_on_a_full_disk_and_without_a_node(cluster):
    cluster.create(cores=1, memory=64 * MIB, disk=128 * MIB)
    with connect_native_client(cluster) as client:
        old = client.create_table("items", "uint8", 2**16)
        new = client.create_version("items", "uint8", 2**16)
        with pytest.raises(import_client_package().ClusterFullError):
            for start in itertools.count(0, 16):
                new.put_rows(range(start, start + 16), numpy.ones((16, 2**16), "uint8"))
        client.publish([new])
        assert client.open_table("items").get_rows(0)[1]
        cluster.kill_processes(2)
        client.publish([old])
        assert not client.open_table("items").get_rows(0)[1]


def test_warming_loads_only_the_rows_that_are_cached(cluster):
    def count_flash_reads():
        return sum(cluster.connect_to_node(node).info()["flash_reads"] for node in range(3))

    cluster.create(cores=1, memory=64 * MIB, disk=512 * MIB)
    ids = numpy.arange(5000)
    with import_client_package().Client(
        cluster.seed, password="", timeout=TIMEOUT_SECONDS, follower_reads="off"
    ) as client:
        new, old = (create("items", "uint8", 15_000)
                    for create in (client.create_version, client.create_table))
        for table in (new, old):  # Each exceeds the caches.
            table.put_rows(ids, numpy.ones((len(ids), 15_000), "uint8"))
        for _ in range(2):
            old.get_rows(ids[:100])
        old.delete_rows(ids[200:])
        assert client.warm_version(new) == 100
        read_count = count_flash_reads()
        new.get_rows(ids[:100])
        assert count_flash_reads() == read_count
        new.get_rows(ids[100:200])
        assert count_flash_reads() > read_count


def test_unavailable_slot_aborts_a_publication(cluster):
    cluster.create(nodes=5, cores=1)
    cluster.wait_until_settled()
    with cluster.open_socket() as connection:
        replicas = fetch_replicas(connection)
    with connect_native_client(cluster) as client:
        old = client.create_table("items", "int8", 1)
        new = client.create_version("items", "int8", 1)
        failed_nodes = next(set(nodes[:2]) for nodes in replicas if 0 not in nodes[:2])
        available_ids = [
            row_id for row_id in range(100)
            if not failed_nodes <= set(replicas[key_slot(encode_row_key(old.version, row_id))])
        ]
        cluster.kill_processes(*failed_nodes)
        with pytest.raises(TimeoutError, match="nothing was published"):
            client.publish([new])
        assert client.open_table("items").version == old.version
        old.put_rows(available_ids[:5], numpy.ones((5, 1), "int8"))


def test_getrows_follows_a_publication_unless_it_names_a_version(cluster):
    cluster.create()
    with connect_native_client(cluster) as client:
        versions = [client.import_batches("items", [rows], new_version=True)
                    for rows in (OLD_ROWS, NEW_ROWS)]
        for index, node in itertools.product(range(2), range(3)):
            client.publish([versions[index]])
            rows = [cluster.connect_to_node(node).execute_command("SLOTKV", "GETROWS", name, 7)
                    for name in ("items", f"items@{versions[0].version}")]
            assert rows == [[(OLD_ROWS, NEW_ROWS)[index][7].tobytes()], [OLD_ROWS[7].tobytes()]]


def test_dump_has_the_version_that_is_live_at_its_cut(cluster, tmp_path):
    cluster.create()
    with connect_native_client(cluster) as client:
        old = client.import_batches("items", [OLD_ROWS])
        commands = [["dump", tmp_path / "all"], ["dump", tmp_path / "items", "--table=items"]]
        for command in commands:
            kill_process_when(start_cli(cluster, *command, "--max-rate=5"),
                              command[1].with_suffix(".checkpoint").exists)
        client.publish([client.import_batches("items", [NEW_ROWS], new_version=True)])
        client.drop_version(old)
    for command in commands:
        assert "Resuming after" in cluster.run_cli(*command, "--resume").stderr
    for command in commands:
        cluster.run_cli("table", "drop", "items", "--all-versions")
        cluster.run_cli("restore", command[1], "--table=items")
        export_table(cluster, tmp_path, "items").assert_contents(IDS, NEW_ROWS)
