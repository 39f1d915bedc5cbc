"""Old records hold Unix times. One wrong wall clock at their first start expires none of them."""

import pytest

from harness.programs import wait_until
from released_rows import build_rows, check_rows, extract_cluster

# Preloaded, it advances the wall clock of node 0 by 100 years, beyond every stored expiry time.
CLOCK_LIBRARY_SOURCE = b"""
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long offset_seconds;

__attribute__((constructor)) static void SelectOffset(int argc, char** argv) {
  for (int index = 1; index < argc; ++index) {
    if (strstr(argv[index], "/node-0/")) offset_seconds = 100L * 365 * 24 * 3600;
  }
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += offset_seconds;
  return result;
}
"""


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_one_wrong_wall_clock_expires_no_released_key(cluster, tmp_path, release):
    library_path = tmp_path / "clock.so"
    cluster.programs.run_command("cc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-",
                                 stdin=CLOCK_LIBRARY_SOURCE)
    extract_cluster(cluster, release)
    cluster.run_local("start", environment={"LD_PRELOAD": str(library_path)})
    cluster.wait_until_settled()
    wait_until(lambda: cluster.connect_to_node(0).info()["has_wrong_clock"] == 1)
    check_rows(cluster.connect_to_cluster(), build_rows(release))
