"""Keeps a peer's files out of the page cache, for a peer that has no direct I/O."""

import contextlib
import os
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path

from benchmarks.environment import run_command

DROP_INTERVAL_SECONDS = 0.1


def drop_cached_pages(directory: Path, pattern: str) -> None:
    for path in directory.glob(pattern):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_cached_bytes(directory: Path, pattern: str) -> int:
    paths = [str(path) for path in directory.glob(pattern)]
    # The status is 1 if a file has been deleted meanwhile.
    output = run_command(["fincore", "--bytes", "--noheadings", "--output=RES", *paths], (0, 1))
    return sum(map(int, output.split()))


@contextlib.contextmanager
def keep_uncached(directory: Path, pattern: str, cpus: Sequence[int]) -> Iterator[None]:
    """Drops the clean pages of the matching files periodically, on `cpus` if there are any."""
    def drop_periodically() -> None:
        if cpus:
            os.sched_setaffinity(0, cpus)
        while not is_stopping.wait(DROP_INTERVAL_SECONDS):
            drop_cached_pages(directory, pattern)

    is_stopping = threading.Event()
    thread = threading.Thread(target=drop_periodically)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()
