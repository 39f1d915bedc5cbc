"""slotkv import, export and table, with the files that NumPy writes."""

import gzip
import io
import os
import pickle
import pty
import subprocess

import numpy
import pytest

from harness.bulk import (ArrayFiles, connect_native_client, export_table, get_error,
                          get_write_position, import_arrays, kill_process_when, list_tables,
                          make_rows, start_cli)
from harness.catalog import read_tables
from harness.programs import finish_process

IDS = numpy.arange(300) * 7
ROWS = make_rows(len(IDS), 70)


@pytest.fixture
def table(tmp_path):
    return tmp_path.name


def encode_array(array, version=None):
    output = io.BytesIO()
    numpy.lib.format.write_array(output, numpy.asanyarray(array), version)
    return output.getvalue()


def encode_with_descriptor(array, descriptor):
    output = io.BytesIO()
    numpy.lib.format.write_array_header_1_0(
        output, {"descr": descriptor, "fortran_order": False, "shape": array.shape})
    return output.getvalue() + array.tobytes()


def encode_archive(save):
    output = io.BytesIO()
    save(output, rows=ROWS)
    return output.getvalue()


@pytest.mark.parametrize("dtype, order, version, id_dtype, id_shape", [
    ("<f2", "C", (1, 0), "<i4", (-1,)),
    (">f2", "F", (2, 0), ">i4", (-1, 1)),
    ("<f4", "F", (3, 0), "<i8", (-1, 1)),
    (">f4", "C", (1, 0), ">i8", (-1,)),
    ("<f8", "C", (2, 0), "<u8", (-1,)),
    (">f8", "F", (3, 0), ">u8", (-1,)),
    ("i1", "F", (1, 0), "<u4", (-1,)),
    (">u2", "C", (1, 0), ">i2", (-1,)),
])
def test_arrays_make_the_round_trip(shared_cluster, tmp_path, table, dtype, order, version,
                                    id_dtype, id_shape):
    rows = numpy.array(ROWS, dtype=dtype, order=order)
    files = ArrayFiles(tmp_path, "input")
    files.ids.write_bytes(encode_array(IDS.astype(id_dtype).reshape(id_shape), version))
    files.rows.write_bytes(encode_array(rows, version))
    result = shared_cluster.run_cli("import", "--table", table, *files.flags)
    assert (result.stdout.startswith(b"Imported 300 rows"), result.stderr) == (True, "")
    export_table(shared_cluster, tmp_path, table).assert_contents(IDS, rows)
    assert list_tables(shared_cluster)[table] == {
        "dtype": rows.dtype.name, "dimension": 70, "state": "live"}


def test_every_numpy_name_and_character_code_of_a_dtype_is_accepted(shared_cluster, tmp_path):
    names = [name for name in numpy.sctypeDict if isinstance(name, str)]
    descriptors = names + [order + name for name in names if len(name) == 1 for order in "<>="]
    imports = {}
    for index, descriptor in enumerate(descriptors):
        dtype = numpy.dtype(descriptor)
        if dtype.kind in "iuf" and dtype.itemsize <= 8:
            name, rows = f"alias{index}", make_rows(3, 2, dtype, seed=index)
            files = ArrayFiles(tmp_path, name).save_arrays(IDS[:3], rows)
            files.rows.write_bytes(encode_with_descriptor(rows, descriptor))
            imports[name] = rows, start_cli(shared_cluster, "import", "--table", name, *files.flags)
    with connect_native_client(shared_cluster) as client:
        for name, (rows, process) in imports.items():
            finish_process(process)
            stored_rows, _ = client.open_table(name, rows.dtype).get_rows(IDS[:3])
            assert stored_rows.tolist() == rows.tolist()


@pytest.mark.parametrize("ids, export_dtype", [
    (numpy.array([-2**31, -1, 2**31 - 1], "int32"), "int64"),
    (numpy.array([-2**63, 0, 2**63 - 1], "int64"), "int64"),
    (numpy.array([2**64 - 1, 2**63, 0x7D417B], "uint64"), "uint64"),
])
def test_extreme_ids_and_values_are_preserved(shared_cluster, tmp_path, table, ids, export_dtype):
    rows = numpy.array([numpy.nan, -0.0, numpy.inf], "float32")
    import_arrays(shared_cluster, tmp_path, table, ids, rows)
    files = export_table(shared_cluster, tmp_path, table, "--id-dtype", export_dtype)
    files.assert_contents(ids, rows.reshape(-1, 1))


@pytest.mark.parametrize("row_count, dimension", [(0, 5), (9000, 1024), (3, 2**18)],
                         ids=["empty", "several column buffers", "largest rows"])
def test_fortran_arrays_of_any_size_are_loaded(shared_cluster, tmp_path, table, row_count,
                                               dimension):
    ids = numpy.array(range(row_count))
    rows = numpy.asfortranarray(make_rows(row_count, dimension))
    import_arrays(shared_cluster, tmp_path, table, ids, rows)
    export_table(shared_cluster, tmp_path, table).assert_contents(ids, rows)


def test_last_row_of_a_repeated_id_wins(shared_cluster, tmp_path, table):
    ids = numpy.random.default_rng(1).integers(0, 5000, 40000)
    rows = make_rows(len(ids), 2)
    import_arrays(shared_cluster, tmp_path, table, ids, rows)
    unique_ids, distances_from_end = numpy.unique(ids[::-1], return_index=True)
    export_table(shared_cluster, tmp_path, table).assert_contents(
        unique_ids, rows[::-1][distances_from_end])


INVALID_FILES = {
    "npz": ("rows", encode_archive(numpy.savez), "ZIP archive"),
    "compressed npz": ("rows", encode_archive(numpy.savez_compressed), "ZIP archive"),
    "gzip": ("rows", gzip.compress(encode_array(ROWS)), "gzip"),
    "pickle": ("rows", pickle.dumps(ROWS), "pickle"),
    "text": ("ids", b"1\n2\n3\n", "lacks the .npy magic"),
    "raw": ("rows", numpy.ones(8).tobytes(), "lacks the .npy magic"),
    "no bytes": ("rows", b"", "it is empty"),
    "objects": ("rows", encode_array(ROWS.astype(object)), "pickled Python objects"),
    "structured": ("rows", encode_array(numpy.zeros(300, [("\u4e2d", "i8")]), (3, 0)),
                   "structured array"),
    "complex": ("rows", encode_array(ROWS.astype(complex)), "complex numbers"),
    "long double": ("rows", encode_array(ROWS.astype(numpy.longdouble)), "long doubles"),
    "boolean": ("rows", encode_array(ROWS > 0), "booleans"),
    "boolean by name": ("rows", encode_with_descriptor(ROWS > 0, "?"), "booleans"),
    "unknown dtype": ("rows", encode_with_descriptor(ROWS, "float8"), "unknown elements"),
    "subarray": ("rows", encode_with_descriptor(ROWS, ("<f4", (1,))), "dtype is a tuple"),
    "string IDs": ("ids", encode_array(IDS.astype(str)), "strings"),
    "float IDs": ("ids", encode_array(IDS * 1.0), "float64 of shape (300,); expected integers"),
    "transposed IDs": ("ids", encode_array([IDS]), "shape (1, 300); expected"),
    "scalar": ("ids", encode_array(5), "0 dimensions"),
    "three dimensions": ("rows", encode_array(ROWS.reshape(300, 7, 10)), "3 dimensions"),
    "no columns": ("rows", encode_array(ROWS[:, :0]), "dimension is 0"),
    "fewer IDs": ("ids", encode_array(IDS[1:]), "299 IDs, but"),
    "truncated data": ("rows", encode_array(ROWS)[:-1], "truncated: its shape needs 84000 bytes"),
    "truncated header": ("rows", encode_array(ROWS)[:50], "truncated in its header"),
    "two arrays": ("ids", 2 * encode_array(IDS), "several arrays"),
    "later version": ("ids", encode_array(IDS).replace(b"NUMPY\1", b"NUMPY\4"), "version 4.0"),
    "damaged header": ("ids", encode_array(IDS).replace(b"shape", b"shap\x1b"), "malformed"),
}


@pytest.mark.parametrize("case", INVALID_FILES)
def test_invalid_file_is_refused_before_any_write(shared_cluster, tmp_path, table, case):
    name, contents, expected_error = INVALID_FILES[case]
    files = ArrayFiles(tmp_path, "input").save_arrays(IDS, ROWS)
    getattr(files, name).write_bytes(contents)
    assert expected_error in get_error(shared_cluster, "import", "--table", table, *files.flags)
    assert table not in list_tables(shared_cluster)


def test_pipe_is_refused(shared_cluster, tmp_path, table):
    files = ArrayFiles(tmp_path, "input")
    os.mkfifo(files.ids)
    assert "regular file" in get_error(shared_cluster, "import", "--table", table, *files.flags)


@pytest.mark.parametrize("rows", [ROWS.astype("float64"), ROWS[:, 1:]], ids=["dtype", "dimension"])
def test_schema_mismatch_leaves_the_table_unchanged(shared_cluster, tmp_path, table, rows):
    import_arrays(shared_cluster, tmp_path, table, IDS, ROWS)
    files = ArrayFiles(tmp_path, "other").save_arrays(IDS, rows)
    assert "float32" in get_error(shared_cluster, "import", "--table", table, *files.flags)
    export_table(shared_cluster, tmp_path, table).assert_contents(IDS, ROWS)


def test_export_does_not_overwrite_files_by_default(shared_cluster, tmp_path, table):
    import_arrays(shared_cluster, tmp_path, table, IDS, ROWS)
    files = ArrayFiles(tmp_path, "output")
    files.ids.write_text("old")
    command = ["export", "--table", table]
    assert "pass --overwrite" in get_error(shared_cluster, *command, *files.flags)
    assert "expected two files" in get_error(
        shared_cluster, *command, "--overwrite", "--ids", files.ids, "--rows", files.ids)
    assert "regular file" in get_error(
        shared_cluster, *command, "--overwrite", "--ids", files.ids, "--rows", tmp_path)
    assert "absent" in get_error(shared_cluster, "export", "--table", "absent", *files.flags)
    assert list(tmp_path.glob("output*")) == [files.ids] and files.ids.read_text() == "old"


def test_killed_export_leaves_no_array_and_resumes(shared_cluster, tmp_path, table):
    import_arrays(shared_cluster, tmp_path, table, IDS, ROWS)
    files = ArrayFiles(tmp_path, "output")
    files.rows.write_text("old")
    command = ["export", "--table", table, "--overwrite", *files.flags]
    process = start_cli(shared_cluster, *command, "--max-rate=5")
    kill_process_when(process, lambda: files.checkpoint.exists()
                      and "another process is writing" in get_error(shared_cluster, *command))
    assert files.rows.read_text() == "old" and not files.ids.exists()
    with pytest.raises(ValueError):
        numpy.load(f"{files.rows}.partial")
    assert "Resuming after" in shared_cluster.run_cli(*command, "--resume").stderr
    files.assert_contents(IDS, ROWS)
    assert sorted(tmp_path.glob("output*")) == [files.ids, files.rows]


@pytest.mark.parametrize("change, expected_cause", [
    (lambda files: os.truncate(f"{files.ids}.partial", 10), "does not describe"),
    (lambda files: os.truncate(files.checkpoint, 10), "is damaged"),
    (lambda files: os.utime(files.checkpoint, (0, 0)), "older than"),
], ids=["partial file", "damage", "age"])
def test_export_discards_an_unusable_checkpoint(shared_cluster, tmp_path, table, change,
                                                expected_cause):
    import_arrays(shared_cluster, tmp_path, table, IDS, ROWS)
    files = ArrayFiles(tmp_path, "output")
    command = ["export", "--table", table, *files.flags]
    kill_process_when(start_cli(shared_cluster, *command, "--max-rate=5"), files.checkpoint.exists)
    change(files)
    assert expected_cause in shared_cluster.run_cli(*command, "--resume").stderr
    files.assert_contents(IDS, ROWS)


@pytest.mark.parametrize("is_input_changed", [False, True])
def test_killed_import_resumes_unless_its_input_changed(shared_cluster, tmp_path, table,
                                                        is_input_changed):
    files = ArrayFiles(tmp_path, "input").save_arrays(IDS, ROWS)
    command = ["import", "--table", table, *files.flags]
    kill_process_when(start_cli(shared_cluster, *command, "--max-rate=10"),
                      lambda: get_write_position(shared_cluster) > 0)
    if is_input_changed:
        attributes = files.rows.stat()
        files.save_arrays(IDS, ROWS + 1)
        os.utime(files.rows, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))
    expected_message = "files have changed" if is_input_changed else "Resuming after"
    assert expected_message in shared_cluster.run_cli(*command).stderr
    export_table(shared_cluster, tmp_path, table).assert_contents(IDS, ROWS + is_input_changed)
    assert get_write_position(shared_cluster) == 0


def test_import_shows_progress_on_a_terminal_and_stops_if_its_input_changes(
        shared_cluster, tmp_path, table):
    files = ArrayFiles(tmp_path, "input").save_arrays(IDS, ROWS)
    command = ["import", "--table", table, *files.flags]
    terminal, device = pty.openpty()
    with subprocess.Popen(["slotkv", *command, "--max-rate=10", "--seed", shared_cluster.seed],
                          env=shared_cluster.programs.environment, stderr=device) as process:
        assert os.read(terminal, 4) == b"\r\x1b[K"
        with files.rows.open("r+b") as rows_file:
            rows_file.write(b"\x93")
    output = b""
    while b"changed during the import" not in output:
        output += os.read(terminal, 4096)
    assert process.returncode == 1 and b"rows/s" in output
    os.close(terminal)
    os.close(device)
    shared_cluster.run_cli(*command)


def test_killed_drop_resumes_and_spares_other_tables(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    for name in ("kept", "dropped"):
        import_arrays(cluster, tmp_path, name, IDS, ROWS)

    def count_keys():
        return sum(cluster.count_led_keys(node) for node in range(3))

    key_count = count_keys()
    kill_process_when(start_cli(cluster, "table", "drop", "dropped", "--max-rate=10"),
                      lambda: count_keys() < key_count)
    kept, dropped = read_tables(cluster)
    assert cluster.run_cli("table", "list").stdout.decode().splitlines() == [
        "NAME     DTYPE     DIMENSION  STATE      VERSION",
        f"dropped  float32          70  dropping   {dropped.id}",
        f"kept     float32          70  live       {kept.id}"]
    cluster.run_cli("table", "drop", "dropped")
    assert count_keys() == key_count - len(IDS)
    assert list(list_tables(cluster)) == ["kept"]
    assert "dropped" in get_error(cluster, "table", "drop", "dropped")
    export_table(cluster, tmp_path, "kept").assert_contents(IDS, ROWS)


def test_repeated_drop_keeps_a_new_table_of_that_name(shared_cluster, tmp_path, table):
    import_arrays(shared_cluster, tmp_path, table, IDS, ROWS)
    kill_process_when(start_cli(shared_cluster, "table", "drop", table, "--max-rate=1"),
                      lambda: list_tables(shared_cluster)[table]["state"] == "dropping")
    import_arrays(shared_cluster, tmp_path, table, IDS, ROWS + 1)
    error = get_error(shared_cluster, "table", "drop", table)
    assert "is kept" in error
    earlier_drop = error.split("To finish the earlier drop, drop ")[1].split(". ")[0]
    output = shared_cluster.run_cli("table", "drop", earlier_drop).stdout.decode()
    assert f"deleted {len(IDS)} rows" in output
    export_table(shared_cluster, tmp_path, table).assert_contents(IDS, ROWS + 1)


def test_new_table_is_hidden_until_each_of_its_imports_has_finished(shared_cluster, tmp_path,
                                                                    table):
    files = ArrayFiles(tmp_path, "first").save_arrays(IDS[:200], ROWS[:200])
    command = ["import", "--table", table, *files.flags]
    kill_process_when(start_cli(shared_cluster, *command, "--max-rate=10"),
                      lambda: get_write_position(shared_cluster) > 0)
    other_files = ArrayFiles(tmp_path, "second").save_arrays(IDS[200:], ROWS[200:])
    output = shared_cluster.run_cli("import", "--table", table, *other_files.flags).stdout.decode()
    assert "stays hidden" in output and str(files.rows) in output
    assert list_tables(shared_cluster)[table]["state"] == "importing"
    assert "until its import has finished" in get_error(
        shared_cluster, "export", "--table", table, *ArrayFiles(tmp_path, "early").flags)
    shared_cluster.run_cli(*command)
    export_table(shared_cluster, tmp_path, table).assert_contents(IDS, ROWS)
