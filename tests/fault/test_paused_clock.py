"""A node whose clocks stop during a pause, as a virtual machine's can, while another is down."""

import struct
import time

import pytest
import redis

from harness.programs import wait_until
from harness.wire import SLOT_COUNT
from test_wall_clock import execute_until_accepted

PAUSE_SECONDS = 3
TIME_TO_LIVE_SECONDS = 3600
# Preloaded, it sets all clocks back by the seconds in a file.
CLOCK_LIBRARY_SOURCE = b"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile long* pause_seconds;

__attribute__((constructor)) static void MapPauseFile(void) {
  const int file = open(getenv("PAUSE_FILE"), O_RDONLY);
  pause_seconds = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, file, 0);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!pause_seconds) return syscall(SYS_clock_gettime, clock, time);
  long seconds;
  int result;
  do {  // The pause can interrupt this function.
    seconds = *pause_seconds;
    result = syscall(SYS_clock_gettime, clock, time);
  } while (seconds != *pause_seconds);
  if (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) time->tv_sec -= seconds;
  return result;
}
"""


@pytest.mark.parametrize("is_sent_during_pause", [False, True])
def test_write_after_a_pause_gets_no_early_expiry_time(cluster, tmp_path, is_sent_during_pause):
    library_path, pause_path = tmp_path / "clock.so", tmp_path / "pause"
    pause_path.write_bytes(struct.pack("l", 0))
    cluster.programs.run_command(
        "cc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-", stdin=CLOCK_LIBRARY_SOURCE
    )
    cluster.create(cores=1)
    cluster.kill_processes(0)
    cluster.run_local(
        "start", environment={"LD_PRELOAD": str(library_path), "PAUSE_FILE": str(pause_path)}
    )
    cluster.wait_until_settled()
    key = cluster.list_keys_of_leader(0, 1)[0]
    cluster.kill_processes(2)
    wait_until(lambda: cluster.get_cluster_status()["slots"]["degraded"] == SLOT_COUNT)

    client = cluster.connect_to_node(0)
    connection = client.connection_pool.get_connection("SET")
    [node] = cluster.get_processes(0)
    node.suspend()
    time.sleep(PAUSE_SECONDS)
    with pause_path.open("r+b") as pause_file:
        pause_file.write(struct.pack("l", PAUSE_SECONDS))
    if not is_sent_during_pause:
        node.resume()
        wait_until(lambda: client.info()["has_wrong_clock"] == 1)
    send_time = time.time()
    connection.send_command("SET", key, "value", "EX", TIME_TO_LIVE_SECONDS)
    node.resume()
    try:
        connection.read_response()
    except redis.ResponseError as error:
        assert str(error).startswith("TRYAGAIN")
        assert execute_until_accepted(cluster.connect_to_cluster(), "GET", key) is None
    else:
        expiry_time = execute_until_accepted(cluster.connect_to_cluster(), "EXPIRETIME", key)
        assert expiry_time > send_time + TIME_TO_LIVE_SECONDS - 1.5  # It is rounded.
