"""The tables of the archives and dumps in fixtures/. Changing them invalidates those files."""

import zlib

import numpy

from harness.bulk import export_table, list_tables

LONGEST_NAME = "n" * 128
# The values are the dtype and the dimension.
LIVE_SCHEMAS = {"items": ("float32", 4), "users": ("int8", 3), "recreated": ("float16", 2),
                LONGEST_NAME: ("int64", 1)}
# The command that was changing each of these was killed. A dump omits them.
UNFINISHED_STATES = {"half_imported": "importing", "half_restored": "importing",
                     "marked_as_dropped": "dropping", "half_dropped": "dropping"}


def build_table_arrays(name):
    """Returns the IDs and the rows of the table `name`."""
    if name == "items":
        return (numpy.arange(-50, 50, dtype="int64") * 2**55,
                numpy.arange(400, dtype="float32").reshape(100, 4))
    dtype, dimension = LIVE_SCHEMAS.get(name, ("float32", 1))
    ids = numpy.arange(300, dtype="int64")
    elements = (numpy.arange(len(ids) * dimension) + zlib.crc32(name.encode())) % 127
    return ids, elements.astype(dtype).reshape(len(ids), dimension)


def get_table_states(release, is_dump=False):
    """Returns the state that `table list` shows for each table of an archive or of a dump."""
    if release in ("0.1.0", "0.2.0"):
        return {"items": "live"} if is_dump else {}
    return dict.fromkeys(LIVE_SCHEMAS, "live") | ({} if is_dump else UNFINISHED_STATES)


def is_row_key(key):
    return len(key) == 16 and min(key) >= 0x80


def check_tables(cluster, output_directory, expected_states):
    """Compares the catalog and every live table's rows. An interrupted drop may have finished."""
    states = {name: table["state"] for name, table in list_tables(cluster).items()}
    assert states == {name: state for name, state in expected_states.items()
                      if state != "dropping" or name in states}
    for name, state in expected_states.items():
        if state == "live":
            export_table(cluster, output_directory, name).assert_contents(*build_table_arrays(name))
