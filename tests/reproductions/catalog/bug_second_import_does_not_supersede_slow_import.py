# Depends on timing
"""An import with a slow first batch does not overwrite a later one that has finished.

The later one has the rows of the last finished import. With --control, it has other rows.
"""

import slotkv
from bulk_helpers import ROW_COUNT, count_values, make_rows
from harness import IS_CONTROL_RUN, Cluster, run_scenario


def overlap_imports():
    cluster = Cluster(memory="96MiB", disk="128MiB").start_cluster()
    client = cluster.create_client()
    client.import_batches("items", [make_rows(1)])
    later_value = 3 if IS_CONTROL_RUN else 1

    def generate_batches():
        cluster.create_client().import_batches("items", [make_rows(later_value)])
        yield make_rows(2)

    try:
        client.import_batches("items", generate_batches())
        outcome = "succeeded"
    except slotkv.ConflictError as error:
        outcome = f"raised {error!r}"
    counts = count_values(client)
    return (
        counts == {later_value: ROW_COUNT},
        f"the earlier import {outcome}, rows by value {counts}",
    )


run_scenario(overlap_imports)
