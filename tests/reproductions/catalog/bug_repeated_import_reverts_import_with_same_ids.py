"""A repeated import fails if another import has changed its written rows.

An import is killed. Another file with the same IDs is imported, and a client writes a row. The
first command is repeated. With --control, the other file has one more ID.
"""

from bulk_helpers import (
    IDS,
    ROW_COUNT,
    count_values,
    kill_tool,
    make_rows,
    run_successfully,
    save_array,
)
from harness import IS_CONTROL_RUN, Cluster, run_scenario


def repeat_import():
    cluster = Cluster(3, memory="128MiB").start_cluster()
    client = cluster.create_client()
    table = client.create_table("items", "float32", 4)
    command = ["import", "--table", "items", "--rows", save_array(cluster, "old", make_rows(1))]
    kill_tool(cluster, command, lambda: table.get_rows(IDS)[1].sum() > 1000)
    run_successfully(
        cluster,
        "import",
        "--table",
        "items",
        "--rows",
        save_array(cluster, "new", make_rows(2, ROW_COUNT + IS_CONTROL_RUN)),
    )
    table.put_rows([0], make_rows(9, 1))
    expected_counts = count_values(client)
    cluster.run_tool(*command)
    counts = count_values(client)
    return counts == expected_counts, f"the table had {expected_counts}, and has {counts}"


run_scenario(repeat_import)
