# Depends on timing
"""An MSET of 60,000 keys takes over 10 s, or times out, on overloaded nodes with full disks.

One client overwrites such groups of keys, and deletes a group after DISKFULL. The nodes share one
processor with four busy loops. With --control, the disks have room for all groups.
"""

import os
import random
import subprocess
import time

from harness import IS_CONTROL, Cluster, run_test

KEY_COUNT = 60_000
GROUP_COUNT = 14  # Eleven fill a disk of 64 MiB.
MAX_LATENCY_SECONDS = 10
LOAD_SECONDS = 60


def check_latency():
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    with Cluster(disk="256MiB" if IS_CONTROL else "64MiB") as cluster:
        for _ in range(4):
            cluster.other_processes.append(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
        connection = cluster.connect(0, timeout=120)
        generator = random.Random(1)
        groups = list(range(GROUP_COUNT))
        deadline = time.monotonic() + LOAD_SECONDS
        max_latency = 0
        while time.monotonic() < deadline:
            group = groups.pop() if groups else generator.randrange(GROUP_COUNT)
            keys = [b"{%d}%d" % (group, index) for index in range(KEY_COUNT)]
            arguments = [item for key in keys for item in (key, bytes(8))]
            connection.send_commands([["MSET", *arguments]])
            start_time = time.monotonic()
            reply = connection.read_reply()
            latency = time.monotonic() - start_time
            if latency > MAX_LATENCY_SECONDS or reply.startswith("UNAVAILABLE slot"):
                return False, f"an MSET got {reply!r} after {latency:.1f} s"
            max_latency = max(max_latency, latency)
            if reply.startswith("DISKFULL"):
                connection.execute_command("DEL", *keys)
            elif reply != "OK":
                raise RuntimeError(f"an MSET got the unexpected reply {reply!r}")
        return True, f"the slowest MSET took {max_latency:.1f} s"


run_test(check_latency)
