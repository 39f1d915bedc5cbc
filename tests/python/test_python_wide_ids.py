"""Tables with 16-byte IDs, through Python, RESP and the command line."""

import asyncio
import pickle
import uuid

import numpy as np
import pytest
import redis
import slotkv

# They differ in one word only, have equal or swapped words, braces, or trailing zero bytes.
IDS = [first + second for first in (bytes(8), b"{tag}\0\0\1", b"\xff" * 8)
       for second in (bytes(8), b"{tag}\0\0\1", b"\xff" * 8)]
ID_BYTES = np.frombuffer(b"".join(IDS), np.uint8).reshape(-1, 16)
ROWS = np.arange(len(IDS) * 4, dtype=np.float32).reshape(-1, 4)
CONTENTS = dict(zip(IDS, ROWS.tolist()))
ARRAY_FORMS = {
    "S16": np.array(IDS, "S16"),
    "V16": np.array(IDS, "V16"),
    "uint8": ID_BYTES,
    "fortran": np.asfortranarray(ID_BYTES),
}
ID_FORMS = ARRAY_FORMS | {
    "bytes": IDS,
    "bytearrays": tuple(map(bytearray, IDS)),
    "uuids": [uuid.UUID(bytes=row_id) for row_id in IDS],
    "objects": np.array(IDS, object),
    "scalars": list(np.array(IDS, "V16")),
    "strided": np.array(IDS[::-1], "V16")[::-1],
}


def read_contents(table):
    return {row_id: row for ids, rows in table.scan_rows()
            for row_id, row in zip(ids.tolist(), rows.tolist(), strict=True)}


@pytest.fixture
def wide_table(client, table_name):
    table = client.create_table(f"{table_name}.wide", "float32", 4, id_bytes=16)
    table.put_rows(IDS, ROWS)
    return table


@pytest.mark.parametrize("form", ID_FORMS)
def test_every_form_of_ids_names_the_same_rows(client, wide_table, table_name, form):
    rows, found = wide_table.get_rows(ID_FORMS[form])
    assert found.tolist() == [True] * len(IDS) and np.array_equal(rows, ROWS)
    ids = ID_FORMS[form]
    batches = [([], ROWS[:0]), (ids[:2], ROWS[:2]), (ids[2:], ROWS[2:])]
    imported = client.import_batches(table_name, batches)
    assert imported.id_bytes == 16 and read_contents(imported) == CONTENTS


def test_results_have_the_shape_of_the_ids(wide_table):
    assert np.array_equal(wide_table.get_rows(IDS[1])[0], ROWS[1])
    assert wide_table.get_rows([])[0].shape == (0, 4)
    for ids in [IDS[:3], IDS[3:6], IDS[6:]], ID_BYTES.reshape(3, 3, 16):
        assert np.array_equal(wide_table.get_rows(ids)[0], ROWS.reshape(3, 3, 4))


@pytest.mark.parametrize("ids, message", [
    ([1], "bytes or a UUID, not int"),
    (["0123456789abcdef"], "bytes or a UUID, not str"),
    ([bytes(15)], "has 15 bytes"),
    ([bytes(8), bytes(24)], "has 8 bytes"),
    (np.zeros(2, np.int64), "dtype int64"),
    (np.zeros((1, 15), np.uint8), r"shape \(1, 15\)"),
    (np.array([b"short"]), "S5"),
    (np.ma.array(ID_BYTES, mask=True), "masked"),
])
def test_invalid_ids_are_refused(client, wide_table, ids, message):
    for call in wide_table.delete_rows, lambda ids: client.get_rows([(wide_table, ids)]):
        with pytest.raises((TypeError, ValueError), match=message):
            call(ids)
    assert read_contents(wide_table) == CONTENTS


def test_id_size_is_part_of_the_schema(client, wide_table):
    assert pickle.loads(pickle.dumps(client.open_table(wide_table.name))).id_bytes == 16
    with pytest.raises(slotkv.SchemaMismatchError, match="has IDs of 16 bytes, not 8"):
        client.create_table(wide_table.name, "float32", 4)
    with pytest.raises(slotkv.SchemaMismatchError, match="has IDs of 16 bytes, not 8"):
        client.import_batches(wide_table.name, [ROWS])
    with pytest.raises(ValueError, match="id_bytes is 4"):
        client.create_table("absent", "float32", 4, id_bytes=4)


def test_one_call_has_tables_of_both_id_sizes(client, table, wide_table):
    client.add_rows([(wide_table, IDS + IDS[1:2], np.ones((10, 4), "f4")), (table, [7], ROWS[:1])])
    wide, narrow = client.get_rows([(wide_table, IDS), (table, [7])])
    assert (wide[0] - ROWS)[:, 0].tolist() == [1, 2] + [1] * 7
    assert np.array_equal(narrow[0], ROWS[:1])


def test_async_update_starts_from_the_initial_row(shared_cluster, table_name):
    async def run_calls():
        async with slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120) as client:
            table = await client.create_table(table_name, "float32", 4, id_bytes=16,
                                              initializer=slotkv.Uniform(1), optimizer=slotkv.Sgd())
            initial_rows, _ = await table.get_rows(IDS)
            assert len(np.unique(initial_rows, axis=0)) == len(IDS)
            await table.apply_gradients(IDS, ROWS, 1)
            assert np.array_equal((await table.get_rows(IDS))[0], initial_rows - ROWS)

    asyncio.run(run_calls())


def test_drop_deletes_the_rows(client, table_name):
    earlier_keys = set(client.scan_keys(b""))
    client.create_table(table_name, "float32", 4, id_bytes=16).put_rows(IDS, ROWS)
    assert [len(key) for key in set(client.scan_keys(b"")) - earlier_keys] == [26] * len(IDS)
    client.drop_table(table_name)
    assert set(client.scan_keys(b"")) == earlier_keys


def test_version_is_warmed(client, wide_table):
    wide_table.get_rows(IDS)
    version = client.import_batches(wide_table.name, [(IDS[:5], ROWS[:5])], new_version=True)
    assert client.warm_version(version) == 5


def test_getrows_takes_hexadecimal_ids(shared_cluster, table, wide_table):
    def get_rows(*arguments):
        return shared_cluster.connect_to_node(0).execute_command("SLOTKV", "GETROWS", *arguments)

    expected = [row.tobytes() for row in ROWS]
    assert get_rows(wide_table.name, *map(bytes.hex, IDS), "A" * 32) == expected + [None]
    assert get_rows(wide_table.name, *map(str, ID_FORMS["uuids"])) == expected
    for arguments, message in [
        ((wide_table.name, 7), "must be 32 hexadecimal digits"),
        ((table.name, "0" * 32), "must be a 64-bit decimal integer"),
        ((wide_table.name, "0" * 32, "g" * 32), "'g+' is not 32 hexadecimal digits"),
    ]:
        with pytest.raises(redis.ResponseError, match=message):
            get_rows(*arguments)


@pytest.mark.parametrize("form", ARRAY_FORMS)
def test_import_and_export(shared_cluster, client, table_name, tmp_path, form):
    np.save(tmp_path / "ids.npy", ARRAY_FORMS[form])
    np.save(tmp_path / "rows.npy", ROWS)
    flags = ["--table", table_name, "--ids", tmp_path / "ids.npy", "--rows", tmp_path / "rows.npy"]
    shared_cluster.run_cli("import", *flags)
    assert read_contents(client.open_table(table_name)) == CONTENTS
    shared_cluster.run_cli("export", *flags, "--overwrite")
    ids, rows = np.load(tmp_path / "ids.npy"), np.load(tmp_path / "rows.npy")
    assert ids.dtype == "V16" and dict(zip(ids.tolist(), rows.tolist())) == CONTENTS


def test_dump_is_restored(shared_cluster, cluster, wide_table, tmp_path):
    shared_cluster.run_cli("dump", tmp_path / "dump")
    cluster.create(cores=1)
    cluster.run_cli("restore", tmp_path / "dump")
    with slotkv.Client(cluster.seed, password="") as client:
        assert read_contents(client.open_table(wide_table.name)) == CONTENTS
