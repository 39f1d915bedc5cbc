# Depends on timing
"""After its primary stops, an ioredis cluster client runs a SET after the later DEL.

The primary gets SIGTERM or SIGKILL, and is started again. With --control, no node stops.
"""

import signal
import time

from harness import BASE_PORT, IS_CONTROL, Cluster, run_test
from ordered_writes import check_deleted_keys


def check_order():
    with Cluster() as cluster:

        def restart_primaries():
            for signal_number in (signal.SIGTERM, signal.SIGKILL) * 4:
                time.sleep(2)
                if IS_CONTROL:
                    continue
                primary = cluster.execute_command(0, "CLUSTER", "SLOTS")[0][2][1] - BASE_PORT
                cluster.stop_node(primary, signal_number)
                time.sleep(2)
                cluster.start_node(primary)
                cluster.wait_until_settled()

        return check_deleted_keys(cluster, restart_primaries)


run_test(check_order)
