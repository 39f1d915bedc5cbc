# Depends on timing
"""An interrupted import that created its table does not revert a later one when repeated.

With --control, the table exists before the first import.
"""

from bulk_helpers import (
    IDS,
    count_values,
    has_written_rows,
    kill_tool,
    make_import_command,
    make_rows,
    run_successfully,
)
from harness import IS_CONTROL_RUN, Cluster, run_scenario


def repeat_import():
    cluster = Cluster(memory="96MiB", disk="128MiB").start_cluster()
    client = cluster.create_client()
    if IS_CONTROL_RUN:
        client.create_table("items", "float32", 4)
    command = make_import_command(cluster, "old", make_rows(1))
    kill_tool(cluster, command, lambda: has_written_rows(client))
    run_successfully(cluster, *make_import_command(cluster, "new", make_rows(2)))
    client.open_table("items").put_rows(IDS[:10], make_rows(3, 10))
    result = cluster.run_tool(*command)
    counts = count_values(client)
    return counts == {2: 3990, 3: 10}, f"exit {result.returncode}, rows by value {counts}"


run_scenario(repeat_import)
