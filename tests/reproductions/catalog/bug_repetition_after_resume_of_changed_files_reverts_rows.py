# Depends on timing
"""An interrupted import does not revert one that took over its checkpoint with --resume.

The second file differs only in its unsent half. With --control, it is imported with --restart.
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
    table = client.create_table("items", "float32", 4)
    rows = make_rows(1)
    command = make_import_command(cluster, "old", rows)
    kill_tool(cluster, command, lambda: has_written_rows(client))
    rows[2000:] = 2
    run_successfully(
        cluster,
        *make_import_command(cluster, "new", rows),
        "--restart" if IS_CONTROL_RUN else "--resume",
    )
    table.put_rows(IDS[:10], make_rows(3, 10))
    result = cluster.run_tool(*command)
    counts = count_values(client)
    return counts == {1: 1990, 2: 2000, 3: 10}, f"exit {result.returncode}, rows by value {counts}"


run_scenario(repeat_import)
