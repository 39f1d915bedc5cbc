# Depends on timing
"""The repetition of a finished import does not revert a client's write.

An import finishes, which the manual treats like a kill just before its exit. It is repeated, and a
client writes the last row once the repetition has begun its job. With --control, the client writes
before the repetition.
"""

import subprocess

from bulk_helpers import ROW_COUNT, count_values, make_rows, run_successfully, save_array
from harness import IS_CONTROL_RUN, Cluster, log_message, run_scenario, wait_until


def repeat_import():
    cluster = Cluster(3, memory="128MiB").start_cluster()
    client = cluster.create_client()
    table = client.create_table("items", "float32", 4)
    command = [
        "import",
        "--table",
        "items",
        "--rows",
        save_array(cluster, "rows", make_rows(1)),
        "--max-rate",
        1000,
    ]
    run_successfully(cluster, *command)
    if IS_CONTROL_RUN:
        table.put_rows([ROW_COUNT - 1], make_rows(9, 1))
    process = subprocess.Popen(cluster.make_tool_command(*command))
    cluster.processes.append(process)
    if not IS_CONTROL_RUN:
        wait_until(
            lambda: process.poll() is not None or any(client.scan(prefix=b"slotkv:checkpoint:")), 30
        )
        table.put_rows([ROW_COUNT - 1], make_rows(9, 1))
    log_message("the repetition exits with", process.wait(60))
    counts = count_values(client)
    return 9 in counts, f"the client wrote one row of 9, and the table has {counts}"


run_scenario(repeat_import)
