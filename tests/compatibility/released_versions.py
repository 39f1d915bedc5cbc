"""The table versions of fixtures/versions/. Changing them invalidates those archives."""

import datetime

import numpy

from harness.bulk import ArrayFiles, import_client_package
from released_rows import FIXTURE_DIRECTORY

# An archive has these files beside its cluster.
BASE_DUMP = "backups/base.dump"
INCREMENT = "backups/increment.dump"
PART_COUNT = 2
CURSOR = "backups/cursor"
UNFINISHED_DUMP = "backups/unfinished.dump"
UNFINISHED_EXPORT = "unfinished"

IDS = numpy.arange(300, dtype="int64")
WIDE_IDS = numpy.arange(16 * 10, dtype="uint8").reshape(10, 16)
ROWS = numpy.arange(len(IDS) * 4, dtype="float32").reshape(-1, 4)
# Between the base dump and the increment, these rows of "model" take a step or are deleted.
CHANGED_IDS, DELETED_IDS = IDS[:100], IDS[100:120]
# A client has put these after the unfinished import into "imported" had written them.
OVERWRITTEN_IDS = IDS[:10]
TIME_TO_LIVE = datetime.timedelta(days=36500)


def list_version_archives():
    return sorted(f"versions/{path.name.removesuffix('.tar.xz')}"
                  for path in FIXTURE_DIRECTORY.glob("versions/*.tar.xz"))


def get_import_command(directory, table):
    files = ArrayFiles(directory, table).save_arrays(IDS, ROWS)
    return "import", "--table", table, "--job", table, *files.flags


def get_restore_command(cluster):
    return "restore", cluster.directory / BASE_DUMP, "--table", "restored"


def apply_unit_gradients(table, ids):
    table.apply_gradients(ids, numpy.ones((len(ids), 4), "float32"), learning_rate=1)


def write_base_tables(client):
    """Writes what the base dump has. Each row of "model" has taken one step."""
    slotkv = import_client_package()
    replaced = client.create_table("model", "float32", 4, optimizer=slotkv.RowwiseAdagrad())
    live = client.create_version("model", "float32", 4, optimizer=slotkv.Adagrad(),
                                 initializer=slotkv.Uniform(0.5, seed=7))
    staged = client.create_version("model", "float32", 4, optimizer=slotkv.Sgd())
    for version in replaced, live, staged:
        version.put_rows(IDS, ROWS)
        apply_unit_gradients(version, IDS)
    client.publish([live])
    client.create_table("expiring", "float32", 4, ttl=TIME_TO_LIVE, id_bytes=16).put_rows(
        WIDE_IDS, ROWS[:len(WIDE_IDS)])
    for name in "restored", "dropped":
        client.create_table(name, "float32", 4).put_rows(IDS, ROWS)


def write_changes(client):
    """Writes what the increment has."""
    model = client.open_table("model")
    apply_unit_gradients(model, CHANGED_IDS)
    model.delete_rows(DELETED_IDS)
    client.drop_table("dropped")


def check_rows_and_state(table, ids, step_count):
    """Takes one more step, whose size shows Adagrad's accumulators."""
    step_sizes = numpy.arange(1, step_count + 2) ** -0.5
    rows, found = table.get_rows(ids)
    assert found.all()
    numpy.testing.assert_allclose(rows, ROWS[ids] - step_sizes[:-1].sum(), atol=1e-3)
    apply_unit_gradients(table, ids)
    numpy.testing.assert_allclose(rows - table.get_rows(ids)[0], step_sizes[-1], atol=1e-3)


def check_changed_tables(client):
    """Checks the tables after write_changes(), and changes "model"."""
    slotkv = import_client_package()
    (replaced, live, staged), states = zip(*client.list_versions("model"))
    assert states == ("replaced", "live", "staged")
    assert (live.optimizer, live.initializer) == (slotkv.Adagrad(), slotkv.Uniform(0.5, seed=7))
    check_rows_and_state(live, CHANGED_IDS, 2)
    check_rows_and_state(live, IDS[DELETED_IDS[-1] + 1:], 1)
    assert not live.get_rows(DELETED_IDS)[1].any()
    assert staged.optimizer == slotkv.Sgd()
    numpy.testing.assert_array_equal(staged.get_rows(IDS)[0], ROWS - 1)
    client.publish([replaced], expected=[live])
    check_rows_and_state(replaced, IDS, 1)

    expiring = client.open_table("expiring")
    assert expiring.ttl == TIME_TO_LIVE
    numpy.testing.assert_array_equal(expiring.get_rows(WIDE_IDS)[0], ROWS[:len(WIDE_IDS)])
    assert client.list_versions("dropped") == []
