# Depends on timing
"""With resp_topology = "leaders", a DEL overtakes a redirected SET of an ioredis client.

Slots move between the nodes. With --control, the nodes have the default topology.
"""

from harness import IS_CONTROL, Cluster, run_test
from ordered_writes import check_deleted_keys


def check_order():
    with Cluster(resp_topology="single" if IS_CONTROL else "leaders") as cluster:

        def move_slots():
            for index in range(12):
                result = cluster.run_admin_command(
                    "move-slots", "--slots", "0-8191", "--to", index % 3
                )
                if result.returncode != 0:
                    raise RuntimeError(f"move-slots has failed: {result.stderr}")

        return check_deleted_keys(cluster, move_slots)


run_test(check_order)
