"""Random imports and restores are killed at any request and repeated, and compared with a model.

A command that succeeds leaves each row with its input's value, or with a later one. No repetition
without --restart reverts such a later write. A command that can be no repetition needs no flag.
"""

import dataclasses
import itertools
import random
import signal
import threading

import numpy as np
import pytest

import slotkv
from harness.batch_proxy import open_batch_proxy
from harness.bulk import ArrayFiles
from harness.catalog import encode_row_key
from harness.programs import TIMEOUT_SECONDS, wait_until

IDS = np.arange(200)
REQUEST_COUNT = 25


def make_rows(value, row_count=len(IDS)):
    return np.full((row_count, 1), value, np.int64)


def run_command(cluster, generator, command, should_kill):
    """Returns the exit status and the error output."""
    kill_index = generator.randrange(generator.choice([4, 12, 40]))
    counted_bytes = b""
    if generator.random() < 0.4:  # Selects the first and last saves, and the removal.
        kill_index, counted_bytes = generator.randrange(4), b'"ranges":[]'
    is_forwarded = generator.random() < 0.5
    frame_indexes, is_started = itertools.count(), threading.Event()

    def kill_at_frame(body):
        if not should_kill or counted_bytes not in body or next(frame_indexes) != kill_index:
            return True
        wait_until(is_started.is_set)
        process.kill()
        return is_forwarded

    with open_batch_proxy(cluster) as proxy:
        proxy.filter_write = kill_at_frame
        process = cluster.programs.start_process("slotkv", *command, "--seed", proxy.seed)
        is_started.set()
        _, errors = process.communicate(timeout=TIMEOUT_SECONDS)
    return process.returncode, errors.decode()


class BulkModel:
    """Imports and restores, each of which is repeated until it succeeds."""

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

    def run_request(self):
        value = self.random.choice(list(self.commands))
        command, is_restore = self.commands[value], value == 1
        self.write_rows(IDS[:self.random.choice([0, 5, len(IDS)])])
        old_version, old_values = self.open_table().version, self.read_values()
        later_values, flags = {}, []
        for run_index in itertools.count():
            should_kill = run_index < 2 and not flags
            status, errors = run_command(self.cluster, self.random, [*command, *flags], should_kill)
            values = self.read_values()
            assert {row: values[row] for row in later_values} == later_values, errors
            if status == 0:
                assert dict(enumerate(values)) == dict.fromkeys(IDS.tolist(), value) | later_values
                return
            if status != -signal.SIGKILL:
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


@pytest.mark.parametrize("seed", range(3))
def test_repetitions_match_the_model(shared_cluster, client, table_name, tmp_path, seed):
    model = BulkModel(shared_cluster, client, table_name, tmp_path, seed)
    for _ in range(REQUEST_COUNT):
        model.run_request()


@dataclasses.dataclass
class Request:
    rows: np.ndarray
    command: list | None  # None for import_batches().
    has_run: bool = False
    is_finished: bool = False
    # The IDs that only a restart may write, because it has written them or a later request has.
    closed_ids: set = dataclasses.field(default_factory=set)

    def may_write(self, row_id, value):
        return row_id not in self.closed_ids and value == self.rows[row_id].tobytes()


class HistoryModel:
    """Imports of the same IDs, any of which is repeated at any later time."""

    def __init__(self, cluster, client, name, directory, generator):
        self.cluster, self.client, self.name, self.directory = cluster, client, name, directory
        self.random = generator
        self.numbers = itertools.count(1)
        self.requests, self.killed_requests = [], []
        self.uses_batches = generator.random() < 0.4
        self.is_interrupted = False  # The last run that may have written has not finished.
        if generator.random() < 0.7:
            self.create_table(client.create_table)
        self.values = self.read_values()

    def create_table(self, create):
        return create(self.name, "float32", 1, optimizer=slotkv.Adagrad())

    def make_rows(self):
        return np.full((len(IDS), 1), next(self.numbers), np.float32)

    def find_table(self):
        """Returns the live version, or else the hidden one, or None; and whether it is live."""
        try:
            return self.client.open_table(self.name), True
        except slotkv.TableNotFoundError:
            versions = self.client.list_versions(self.name)
            return versions[0][0] if versions else None, False

    def read_values(self):
        """They include the optimizer's state."""
        table, _ = self.find_table()
        if table is None:
            return [None] * len(IDS)
        return self.client.get_many([encode_row_key(table.version, row) for row in IDS.tolist()])

    def check_changes(self, *requests):
        """The last writes of a killed run can arrive late."""
        old_values, self.values = self.values, self.read_values()
        for row_id, (old_value, value) in enumerate(zip(old_values, self.values)):
            if value == old_value:
                continue
            writers = [request for request in (*requests, *self.killed_requests)
                       if request.may_write(row_id, value)]
            assert writers, f"row {row_id} has changed from {old_value} to {value}"
            if all(writer is writers[0] for writer in writers):
                writers[0].closed_ids.add(row_id)

    def close_requests(self):
        for request in self.requests:
            if request.closed_ids:
                request.closed_ids = set(IDS.tolist())

    def run_batches(self, request, flag, should_interrupt, run_other=lambda: None):
        def generate_batches():
            run_other()
            yield request.rows[:10]
            yield request.rows[10:-10]
            if should_interrupt:
                raise ConnectionError
            yield request.rows[-10:]

        try:
            self.client.import_batches(self.name, generate_batches(), max_rate=2000,
                                       **({flag: True} if flag else {}))
        except ConnectionError:
            return -signal.SIGKILL, ""
        except slotkv.ImportFailedError as error:
            return 1, str(error)
        return 0, ""

    def run_request(self, request, flag="", should_interrupt=False):
        """Returns whether it has succeeded."""
        is_hidden = not self.find_table()[1]
        if flag == "restart" or is_hidden:
            request.closed_ids, request.is_finished = set(), False
        may_be_refused = flag != "restart" and (
            request.has_run or (self.uses_batches and self.is_interrupted))
        if request.command is None:
            status, errors = self.run_batches(request, flag, should_interrupt)
        else:
            command = [*request.command, *([f"--{flag}"] if flag else [])]
            status, errors = run_command(self.cluster, self.random, command, should_interrupt)
        request.has_run = True
        self.check_changes(request)
        if status == -signal.SIGKILL:
            self.killed_requests.append(request)
            self.is_interrupted = True
        elif status != 0:
            assert may_be_refused and "restart" in errors, errors
        else:
            # A repetition may keep later writes, but a deliberate second import must not.
            kept_ids = set() if request.is_finished and not flag else request.closed_ids
            assert flag == "resume" or all(
                row_id in kept_ids or self.values[row_id] == request.rows[row_id].tobytes()
                for row_id in IDS.tolist())
            if not request.is_finished:
                request.closed_ids, request.is_finished = set(IDS.tolist()), True
                self.close_requests()
        return status == 0

    def add_request(self, rows):
        files = ArrayFiles(self.directory, f"{self.name} {next(self.numbers)}")
        command = ["import", "--table", self.name, *files.save_arrays(IDS, rows).flags]
        self.requests.append(Request(rows, None if self.uses_batches else command))
        return self.requests[-1]

    def import_new_rows(self):
        request = self.add_request(self.make_rows())
        if not self.run_request(request, should_interrupt=self.random.random() < 0.7):
            if self.uses_batches and not request.closed_ids:
                assert self.run_request(request, "restart")

    def import_changed_rows(self):
        """Its first rows are those of the last request."""
        if not self.requests or self.uses_batches:
            return
        rows = self.requests[-1].rows.copy()
        rows[-1] = next(self.numbers)
        assert self.run_request(self.add_request(rows), "resume")

    def repeat_request(self):
        if self.requests:
            request = self.random.choice(self.requests[-3:])
            flag = "restart" if self.random.random() < 0.15 else ""
            should_interrupt = self.random.random() < 0.2 and not flag
            self.run_request(request, flag, should_interrupt)

    def overtake_batches(self):
        """The last request succeeds while a new one awaits its first batch."""
        if not self.uses_batches or not self.requests:
            return
        results = []
        request = Request(self.make_rows(), None)

        def run_other():
            results.append(self.run_request(self.requests[-1]))
            if not results[0]:
                raise ConnectionError

        try:
            assert self.run_batches(request, "", False, run_other)[0] != 0
        except slotkv.ConflictError:
            assert results[0]
        self.check_changes()

    def write_rows(self):
        """Changes rows that no write in flight can reach, or only their optimizer's state."""
        table, is_live = self.find_table()
        self.check_changes()
        ids = [row_id for row_id in IDS.tolist()[::self.random.choice([1, 3])]
               if all(row_id in request.closed_ids for request in self.killed_requests)]
        if not is_live or not ids:
            return
        if table.optimizer is not None and self.random.random() < 0.5:
            table.apply_gradients(ids, np.ones((len(ids), 1), np.float32), learning_rate=0)
        else:
            table.put_rows(ids, self.make_rows()[ids])
        values = self.read_values()
        for row_id in ids:
            self.values[row_id] = values[row_id]

    def publish_version(self):
        if not self.find_table()[1]:
            return
        self.check_changes()
        version = self.create_table(self.client.create_version)
        version.put_rows(IDS, self.make_rows())
        self.client.publish([version])
        self.close_requests()
        self.values, self.killed_requests, self.is_interrupted = self.read_values(), [], False

    def take_step(self):
        steps = {self.import_new_rows: 4, self.import_changed_rows: 1, self.repeat_request: 6,
                 self.overtake_batches: 1, self.write_rows: 3, self.publish_version: 1}
        self.random.choices(list(steps), list(steps.values()))[0]()


@pytest.mark.parametrize("seed", range(3))
def test_histories_match_the_model(shared_cluster, client, table_name, tmp_path, seed):
    generator = random.Random(seed)
    for index in range(8):
        model = HistoryModel(shared_cluster, client, f"{table_name}_{index}", tmp_path, generator)
        for _ in range(15):
            model.take_step()
