"""Offsets the clocks of one process, through an LD_PRELOAD library that `cc` builds."""

import mmap
import os
import signal
import subprocess
import time

CLOCK_SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*real_clock_gettime)(clockid_t, struct timespec*);
static volatile int64_t* offsets_ns;  // CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_BOOTTIME.

__attribute__((constructor)) static void map_offsets(void) {
  if (offsets_ns) return;
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  int file = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
  offsets_ns = mmap(0, 24, PROT_READ, MAP_SHARED, file, 0);
  if (offsets_ns == MAP_FAILED) abort();
  close(file);
}

static void add_offset(clockid_t clock, struct timespec* time, int sign) {
  int index = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE     ? 0
              : clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE ? 1
              : clock == CLOCK_BOOTTIME                                     ? 2 : -1;
  if (index < 0 || offsets_ns[index] == 0) return;
  __int128 total = (__int128)time->tv_sec * 1000000000 + time->tv_nsec + sign * offsets_ns[index];
  time->tv_sec = total / 1000000000;
  time->tv_nsec = total % 1000000000;
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  map_offsets();
  int result = real_clock_gettime(clock, time);
  if (result == 0) add_offset(clock, time, 1);
  return result;
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  int (*wait)(pthread_cond_t*, pthread_mutex_t*, clockid_t, const struct timespec*) =
      dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  struct timespec real_deadline = *deadline;
  add_offset(clock, &real_deadline, -1);
  return wait(condition, mutex, clock, &real_deadline);
}
"""


class ProcessClocks:
    """The clock offsets of the processes that are started with `environment`."""

    NAMES = ("realtime", "monotonic", "boottime")

    def __init__(self, directory, name):
        library, path = directory / "clock_shim.so", directory / f"{name}.offsets"
        if not library.exists():
            subprocess.run(
                ["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"],
                input=CLOCK_SHIM_SOURCE.encode(),
                check=True,
            )
        path.write_bytes(bytes(24))
        with open(path, "r+b") as file:
            self.offsets_ns = memoryview(mmap.mmap(file.fileno(), 24)).cast("q")
        self.environment = {
            **os.environ,
            "LD_PRELOAD": str(library),
            "CLOCK_OFFSET_FILE": str(path),
        }

    def set_offset(self, name, seconds):
        self.offsets_ns[self.NAMES.index(name)] = int(seconds * 1e9)

    def pause_process(self, process):
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        self.pause_time_ns = time.monotonic_ns()

    def resume_process(self, process, stopped_clocks=()):
        """`stopped_clocks` do not count the pause. They never go backward."""
        duration_ns = time.monotonic_ns() - self.pause_time_ns
        for name in stopped_clocks:
            self.offsets_ns[self.NAMES.index(name)] -= duration_ns
        process.send_signal(signal.SIGCONT)
