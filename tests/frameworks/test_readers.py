"""The readers yield what their files say, or raise."""

import json
import os
import pathlib

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
import safetensors.numpy

import slotkv
from harness.bulk import make_rows

IDS = np.arange(5000) * 3
ROWS = make_rows(len(IDS), 256)  # Each reader but read_npz needs two batches.


def write_parquet(path, ids, rows, **options):
    if isinstance(rows, np.ndarray) and rows.ndim == 2:
        rows = pyarrow.FixedSizeListArray.from_arrays(rows.ravel(), rows.shape[1])
    pyarrow.parquet.write_table(pyarrow.table({"ids": ids, "rows": rows}), path, compression="none",
                                use_dictionary=False, row_group_size=1000, **options)


def write_safetensors(path, ids, rows):
    path.write_bytes(safetensors.numpy.save({"ids": ids, "rows": rows}))


def write_npz(path, ids, rows):
    with path.open("wb") as file:
        np.savez(file, ids=ids, rows=rows)


FORMATS = [(write_parquet, slotkv.read_parquet), (write_safetensors, slotkv.read_safetensors),
           (write_npz, slotkv.read_npz)]


def import_version(client, batches):
    return client.import_batches("table", batches, new_version=True)


def assert_imported(client, batches, ids, expected_rows):
    rows, found = import_version(client, batches).get_rows(ids)
    assert found.all()
    np.testing.assert_array_equal(rows, expected_rows, strict=True)


@pytest.mark.parametrize("changed_index", [0, 1])
@pytest.mark.parametrize("write_file, read_files", FORMATS)
def test_no_batch_is_from_a_rewritten_file(tmp_path, write_file, read_files, changed_index):
    paths = [tmp_path / "first", tmp_path / "second"]
    for path in paths:
        write_file(path, IDS, ROWS)
    batches = iter(read_files(paths, "rows", "ids"))
    next(batches)
    status = paths[changed_index].stat()
    write_file(paths[changed_index], IDS, -1 - ROWS)
    os.utime(paths[changed_index], ns=(status.st_atime_ns, status.st_mtime_ns))
    with pytest.raises(slotkv.ImportFailedError, match=f"{paths[changed_index]} has changed"):
        for _, rows in batches:
            assert (rows >= 0).all()


@pytest.mark.parametrize("write_file, read_files", FORMATS)
def test_truncation_fails_the_import(client, tmp_path, write_file, read_files):
    path = tmp_path / "file"
    write_file(path, IDS, ROWS)

    def read_and_truncate():
        for batch in read_files(path, "rows", "ids"):
            yield batch
            os.truncate(path, 0)

    with pytest.raises(slotkv.ImportFailedError, match="has changed"):
        client.import_batches(tmp_path.name, read_and_truncate())
    assert "live" not in [state for _, state in client.list_versions(tmp_path.name)]


def test_links_and_modes_are_no_change(tmp_path):
    path, link = tmp_path / "file", tmp_path / "link"
    write_safetensors(path, IDS, ROWS)
    changes = [lambda: link.hardlink_to(path), link.unlink, lambda: path.chmod(0o400), lambda: None]
    row_count = 0
    for _, rows in slotkv.read_safetensors([path, path], "rows", "ids"):
        changes.pop(0)()
        row_count += len(rows)
    assert row_count == 2 * len(ROWS) and not changes


def test_parquet_page_with_a_wrong_checksum_is_refused(client, tmp_path):
    path = tmp_path / "file"
    write_parquet(path, IDS, ROWS, write_page_checksum=True)
    assert_imported(client, slotkv.read_parquet(path, "rows", "ids"), IDS, ROWS)
    contents = bytearray(path.read_bytes())
    contents[contents.index(ROWS[500].tobytes())] ^= 1
    path.write_bytes(contents)
    with pytest.raises(OSError, match="CRC"):
        list(slotkv.read_parquet(path, "rows", "ids"))


@pytest.mark.parametrize("list_type", [pyarrow.list_view, pyarrow.large_list_view])
def test_every_list_view_has_its_length_checked(client, tmp_path, list_type):
    path, column_type = tmp_path / "file", list_type(pyarrow.float32())
    write_parquet(path, [1, 2], pyarrow.array([[1, 2], [3, 4, 5, 6]], column_type))
    with pytest.raises(ValueError, match="different lengths"):
        list(slotkv.read_parquet(path, "rows", "ids"))
    ids, rows = IDS[:4097], ROWS[:4097, :2]
    write_parquet(path, ids, pyarrow.array(list(rows), column_type))
    assert_imported(client, slotkv.read_parquet(path, "rows", "ids"), ids, rows)


def test_parquet_tensor_column(client, tmp_path):
    path = tmp_path / "file"
    write_parquet(path, IDS, pyarrow.FixedShapeTensorArray.from_numpy_ndarray(ROWS))
    assert_imported(client, slotkv.read_parquet(path, "rows", "ids"), IDS, ROWS)
    transposed = ROWS.reshape(-1, 16, 16).transpose(0, 2, 1)
    write_parquet(path, IDS, pyarrow.FixedShapeTensorArray.from_numpy_ndarray(transposed))
    with pytest.raises(ValueError, match="permutation"):
        list(slotkv.read_parquet(path, "rows", "ids"))


@pytest.mark.parametrize("write_file, read_files", FORMATS[1:])
def test_column_of_ids_and_vector_of_rows(client, tmp_path, write_file, read_files):
    write_file(tmp_path / "file", IDS[:, None], ROWS[:, 0].copy())
    assert_imported(client, read_files(tmp_path / "file", "rows", "ids"), IDS, ROWS[:, :1])


def test_empty_safetensors_shard_with_wide_ids(client, tmp_path):
    ids = np.arange(160, dtype=np.uint8).reshape(10, 16)
    paths = [tmp_path / str(index) for index in range(3)]
    for path, part in zip(paths, [slice(0, 5), slice(5, 5), slice(5, 10)]):
        write_safetensors(path, ids[part], ROWS[part])
    assert_imported(client, slotkv.read_safetensors(paths, "rows", "ids"), ids, ROWS[:10])


def test_bfloat16_tensor_of_a_file_that_is_larger_than_memory(client, tmp_path):
    fields = dict(line.split()[:2] for line in pathlib.Path("/proc/meminfo").open())
    padding_bytes = 2048 * (int(fields["MemTotal:"]) + int(fields["SwapTotal:"]))
    rows = slotkv.convert_to_bfloat16(ROWS)
    header = json.dumps({
        "rows": {"dtype": "BF16", "shape": rows.shape, "data_offsets": [0, rows.nbytes]},
        "padding": {"dtype": "U8", "shape": [padding_bytes],
                    "data_offsets": [rows.nbytes, rows.nbytes + padding_bytes]}}).encode()
    with (tmp_path / "sparse").open("wb") as file:
        file.write(len(header).to_bytes(8, "little") + header + rows.tobytes())
        file.truncate(file.tell() + padding_bytes)
    try:
        assert_imported(client, slotkv.read_safetensors(file.name, "rows"), range(len(rows)), rows)
    finally:
        os.unlink(file.name)
