# Depends on timing
"""Once --restart has completed an interrupted import, later versions accept new imports.

With --control, the first import is not interrupted.
"""

from bulk_helpers import (
    has_written_rows,
    kill_tool,
    make_import_command,
    make_rows,
    publish_version,
    run_successfully,
)
from harness import IS_CONTROL_RUN, Cluster, run_scenario


def import_after_publications():
    cluster = Cluster(memory="96MiB", disk="128MiB").start_cluster()
    client = cluster.create_client()
    client.create_table("items", "float32", 4)
    command = make_import_command(cluster, "day1", make_rows(1))
    if IS_CONTROL_RUN:
        run_successfully(cluster, *command)
    else:
        kill_tool(cluster, command, lambda: has_written_rows(client))
    publish_version(client, 0)
    run_successfully(cluster, *command, "--restart")
    errors = []
    for day in (2, 3, 4):
        publish_version(client, 0)
        command = make_import_command(cluster, f"day{day}", make_rows(day))
        result = cluster.run_tool(*command)
        if result.returncode != 0:
            errors.append(result.stderr.strip())
            run_successfully(cluster, *command, "--restart")
    return not errors, f"{len(errors)} of 3 imports of new files were refused: {errors[-1:]}"


run_scenario(import_after_publications)
