# Depends on timing
"""An import that a publication has stopped does not overwrite the new version when repeated.

It is the second import of its rows. With --control, the first import has other rows.
"""

import subprocess

from bulk_helpers import (
    ROW_COUNT,
    count_values,
    make_import_command,
    make_rows,
    publish_version,
    run_successfully,
)
from harness import IS_CONTROL_RUN, Cluster, require_condition, run_scenario, wait_until


def repeat_import():
    cluster = Cluster(memory="96MiB", disk="128MiB").start_cluster()
    client = cluster.create_client()
    run_successfully(
        cluster, *make_import_command(cluster, "first", make_rows(0 if IS_CONTROL_RUN else 1))
    )
    command = make_import_command(cluster, "second", make_rows(1))
    cursor = client.take_cut()
    table = client.open_table("items")
    process = subprocess.Popen(
        cluster.make_tool_command(*command, "--max-rate", 300), stderr=subprocess.PIPE, text=True
    )
    cluster.processes.append(process)
    require_condition(
        wait_until(lambda: any(len(c.ids) for c in table.read_changes(cursor)), 20),
        "the second import wrote nothing",
    )
    publish_version(client, 3)
    error = process.communicate()[1].strip()
    require_condition(process.returncode != 0, "the publication did not stop the import")
    result = cluster.run_tool(*command)
    counts = count_values(client)
    return (
        counts == {3: ROW_COUNT},
        f"after {error!r}, the repetition has exit {result.returncode}, rows by value {counts}",
    )


run_scenario(repeat_import)
