"""Random imports and restores are killed at any request and repeated, and compared with a model.

The model has two rules. A command that succeeds leaves each row with its input's value, or with a
client's later one. No repetition without --restart reverts such a later write.
"""

import itertools
import random
import signal
import threading

import numpy as np
import pytest

from harness.batch_proxy import open_batch_proxy
from harness.bulk import ArrayFiles
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import TIMEOUT_SECONDS, wait_until

IDS = np.arange(200)
REQUEST_COUNT = 25


def make_rows(value, row_count=len(IDS)):
    return np.full((row_count, 1), value, np.int64)


class BulkModel:
    def __init__(self, cluster, client, name, directory, seed):
        self.cluster, self.client, self.name = cluster, client, name
        self.random = random.Random(seed)
        self.client_values = itertools.count(100)
        client.create_table(name, "int64", 1).put_rows(IDS, make_rows(1))
        cluster.run_cli("dump", directory / "table.dump", "--table", name)
        self.commands = {1: ["restore", directory / "table.dump"]}
        for value in (2, 3):
            files = ArrayFiles(directory, str(value)).save_arrays(IDS, make_rows(value))
            self.commands[value] = ["import", "--table", name, *files.flags]

    def open_table(self):
        return self.client.open_table(self.name)

    def read_values(self):
        return self.open_table().get_rows(IDS)[0][:, 0]

    def write_rows(self, ids):
        """Returns the written value of each of `ids`."""
        value = next(self.client_values)
        self.open_table().put_rows(ids, make_rows(value, len(ids)))
        return dict.fromkeys(ids.tolist(), value)

    def run_command(self, command, should_kill):
        """Returns the exit status and the error output."""
        kill_index = self.random.randrange(self.random.choice([4, 12, 40]))
        counted_bytes = b""
        if self.random.random() < 0.4:  # Selects the first and last saves, and the removal.
            kill_index, counted_bytes = self.random.randrange(4), b'"ranges":[]'
        is_forwarded = self.random.random() < 0.5
        frame_indexes, is_started = itertools.count(), threading.Event()

        def kill_at_frame(body):
            if not should_kill or counted_bytes not in body or next(frame_indexes) != kill_index:
                return True
            wait_until(is_started.is_set)
            process.kill()
            return is_forwarded

        with open_batch_proxy(self.cluster) as proxy:
            proxy.filter_write = kill_at_frame
            process = self.cluster.programs.start_process("slotkv", *command, "--seed", proxy.seed)
            is_started.set()
            _, errors = process.communicate(timeout=TIMEOUT_SECONDS)
        return process.returncode, errors.decode()

    def run_request(self):
        value = self.random.choice(list(self.commands))
        command, is_restore = self.commands[value], value == 1
        self.write_rows(IDS[:self.random.choice([0, 5, len(IDS)])])
        old_version, old_values = self.open_table().version, self.read_values()
        later_values, flags = {}, []
        for run_index in itertools.count():
            should_kill = run_index < 2 and not flags
            status, errors = self.run_command([*command, *flags], should_kill)
            values = self.read_values()
            assert {row: values[row] for row in later_values} == later_values, errors
            if status == 0:
                assert dict(enumerate(values)) == dict.fromkeys(IDS.tolist(), value) | later_values
                return
            if status != -signal.SIGKILL:
                with expect_known_bug(match="another run has taken over"):
                    assert not flags and "--restart" in errors, errors
                later_values, flags = {}, ["--restart"]
            elif is_restore:
                if self.open_table().version != old_version:
                    later_values |= self.write_rows(IDS[::3])
            elif later_values and self.random.random() < 0.3:
                self.client.publish([self.client.create_version(self.name, "int64", 1)])
                later_values = self.write_rows(IDS)
            else:
                later_values |= self.write_rows(IDS[(values == value) & (old_values != value)][::2])


@mark_known_bug("with a slow etcd, a killed run's job can supersede its repetition", strict=False)
@pytest.mark.parametrize("seed", range(3))
def test_repetitions_match_the_model(shared_cluster, client, table_name, tmp_path, seed):
    model = BulkModel(shared_cluster, client, table_name, tmp_path, seed)
    for _ in range(REQUEST_COUNT):
        model.run_request()
