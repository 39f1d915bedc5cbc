"""A pending dump in a process that forks, or that changes its working directory."""

import multiprocessing
import os

import pytest
import slotkv
from harness.programs import TIMEOUT_SECONDS, wait_until

FORK_CONTEXT = multiprocessing.get_context("fork")


def test_forked_worker_holds_no_file_of_the_dump(client, tmp_path):
    path = tmp_path / "all.dump"
    checkpoint = slotkv.start_dump(client, path)
    wait_until(checkpoint.is_ready)
    connection, worker_connection = FORK_CONTEXT.Pipe()

    def run_worker():
        with pytest.raises(slotkv.BackupFailedError, match="not in its child"), checkpoint:
            checkpoint.wait()
        worker_connection.send([os.path.realpath(entry) for entry in os.scandir("/proc/self/fd")])
        worker_connection.recv()

    worker = FORK_CONTEXT.Process(target=run_worker, daemon=True)
    worker.start()
    try:
        assert connection.poll(TIMEOUT_SECONDS)
        assert not [name for name in connection.recv() if name.startswith(str(path))]
        with pytest.raises(slotkv.BackupFailedError, match="another process is writing"):
            slotkv.dump(client, path)
        checkpoint.cancel()
        slotkv.start_dump(client, path, resume=True).wait()
    finally:
        worker.kill()
        worker.join()
    assert list(tmp_path.iterdir()) == [path]


def test_relative_path_is_that_of_the_call(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    checkpoint = slotkv.start_dump(client, "all.dump")
    wait_until(checkpoint.is_ready)
    monkeypatch.chdir(tmp_path.parent)
    checkpoint.wait()
    assert list(tmp_path.iterdir()) == [tmp_path / "all.dump"]
