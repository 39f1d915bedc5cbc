"""An import with a repeated ID resumes, and can be repeated, while no row has changed.

The input repeats one ID in a later chunk. Two parts are imported into a new, hidden table; one
fails and is repeated. Then the command imports such a file twice. With --control, no ID is
repeated.
"""

import numpy as np
import slotkv
from bulk_helpers import run_successfully, save_array
from harness import IS_CONTROL_RUN, Cluster, run_scenario

ROW_COUNT = 300_000
IDS = np.arange(ROW_COUNT)
IDS[100_000] = 100_000 if IS_CONTROL_RUN else 0
ROWS = np.arange(4 * ROW_COUNT, dtype="float32").reshape(-1, 4)


def iterate_batches(should_fail):
    for start in range(0, ROW_COUNT, 1000):
        yield IDS[start:start + 1000], ROWS[start:start + 1000]
    if should_fail:
        raise OSError("the source has failed")


def repeat_imports():
    cluster = Cluster(3, memory="128MiB").start_cluster()
    client = cluster.create_client()
    errors = []
    try:
        client.import_batches("parts", iterate_batches(should_fail=True))
    except OSError:
        pass
    client.import_batches("parts", [ROWS[:10]], first_id=10**9)
    try:
        client.import_batches("parts", iterate_batches(should_fail=False))
    except slotkv.ImportFailedError as error:
        errors.append(f"the resumption raises {error!r}")
    command = [
        "import",
        "--table",
        "items",
        "--ids",
        save_array(cluster, "ids", IDS),
        "--rows",
        save_array(cluster, "rows", ROWS),
    ]
    run_successfully(cluster, *command)
    if (result := cluster.run_tool(*command)).returncode != 0:
        errors.append(f"the second command prints {result.stderr.strip()!r}")
    return not errors, "; ".join(errors)


run_scenario(repeat_imports)
