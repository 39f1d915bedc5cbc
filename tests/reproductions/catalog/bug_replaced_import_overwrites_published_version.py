# Depends on timing
"""An interrupted import needs --restart after a publication, also if another replaced it.

With --control, no import replaces it before the publication.
"""

from bulk_helpers import (
    ROW_COUNT,
    count_values,
    has_written_rows,
    kill_tool,
    make_import_command,
    make_rows,
    publish_version,
    run_successfully,
)
from harness import IS_CONTROL_RUN, Cluster, run_scenario


def repeat_import():
    cluster = Cluster(memory="96MiB", disk="128MiB").start_cluster()
    client = cluster.create_client()
    client.create_table("items", "float32", 4)
    command = make_import_command(cluster, "old", make_rows(1))
    kill_tool(cluster, command, lambda: has_written_rows(client))
    if not IS_CONTROL_RUN:
        run_successfully(cluster, *make_import_command(cluster, "new", make_rows(2)))
    publish_version(client, 3)
    result = cluster.run_tool(*command)
    counts = count_values(client)
    return counts == {3: ROW_COUNT}, f"exit {result.returncode}, rows by value {counts}"


run_scenario(repeat_import)
