"""After a rollback to a cold copy, a lost table's handle does not reach another table (B3, D1).

The table "lost" is created after the copy, and "other" after the rollback. The handle of "lost"
then writes a row. With --control, there is no rollback.
"""

import slotkv
from bulk_helpers import count_values, make_rows, take_cold_copy
from harness import IS_CONTROL_RUN, Cluster, log_message, run_scenario


def write_through_lost_handle():
    cluster = Cluster(3, memory="96MiB", disk="128MiB").start_cluster()
    client = cluster.create_client(timeout=20)
    client.create_table("first", "float32", 4)
    roll_back = take_cold_copy(cluster)
    lost_table = client.create_table("lost", "float32", 4)
    if not IS_CONTROL_RUN:
        roll_back()
    new_client = cluster.create_client(timeout=20)
    other_table = new_client.create_table("other", "float32", 4)
    other_table.put_rows([1], make_rows(7, 1))
    try:
        log_message("the handle of 'lost' reads", lost_table.get_rows([1]))
        lost_table.put_rows([1], make_rows(1, 1))
    except slotkv.Error as error:
        log_message(repr(error))
    counts = count_values(new_client, "other")
    return (
        counts == {7: 1},
        (
            f"the table IDs are {lost_table.version} and {other_table.version}, "
            f"and 'other' has {counts}"
        ),
    )


run_scenario(write_through_lost_handle)
