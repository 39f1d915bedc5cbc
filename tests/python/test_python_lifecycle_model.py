"""Imports, restores and drops of one reused name, beside writes and publications.

A command is killed at any of its catalog commands. It is repeated at any later time, and any of its
catalog commands arrives late or again. Without --restart, it changes a live table at most once.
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
from harness.catalog import CATALOG_UNAVAILABLE, CHANGE_CATALOG
from harness.programs import TIMEOUT_SECONDS, wait_until
from harness.wire import encode_frame, read_frame

IDS = np.arange(50)
STEP_COUNT = 80


def make_rows(value):
    return np.full((len(IDS), 1), value, np.int64)


@dataclasses.dataclass(frozen=True)
class LiveTable:
    version: int
    value: int  # Of every row.


@dataclasses.dataclass
class Request:
    command: list
    value: int | None = None  # That it writes. None for a drop.
    dropped_version: int | None = None
    has_run: bool = False
    has_effect: bool = False


class LifecycleModel:
    def __init__(self, cluster, client, name, directory, seed):
        self.cluster, self.client, self.name, self.directory = cluster, client, name, directory
        self.random = random.Random(seed)
        self.values = itertools.count(1)
        self.requests, self.attempts, self.unused_restores = [], [], []
        self.table = None

    def read_table(self):
        try:
            table = self.client.open_table(self.name)
        except slotkv.TableNotFoundError:
            return None
        rows, found = table.get_rows(IDS)
        assert found.all() and len(set(rows.flat)) == 1
        return LiveTable(table.version, int(rows[0, 0]))

    def has_hidden_version(self):
        return any(state == "importing" for _, state in self.client.list_versions(self.name))

    def check_change(self, request):
        old_table, self.table = self.table, self.read_table()
        if self.table == old_table:
            return
        if request.value is None:
            assert self.table is None and old_table.version == request.dropped_version
        else:
            assert self.table is not None and self.table.value == request.value
            assert old_table is None or not request.has_effect, f"{request} reverts {old_table}"
        request.has_effect = True

    def run_request(self, request, should_restart=False):
        kill_index = self.random.randrange(4) if self.random.random() < 0.5 else None
        command = [*request.command, *(["--restart"] if should_restart else [])]
        must_succeed = (should_restart or not request.has_run) and not self.has_hidden_version()
        request.has_run = True
        request.has_effect &= not should_restart
        bodies, is_started = [], threading.Event()

        def record_command(body):
            if body not in bodies:
                bodies.append(body)
            if kill_index is None or len(bodies) <= kill_index:
                return True
            wait_until(is_started.is_set)
            process.kill()
            return False

        with open_batch_proxy(self.cluster) as proxy:
            proxy.filtered_types, proxy.filter_write = {CHANGE_CATALOG}, record_command
            process = self.cluster.programs.start_process("slotkv", *command, "--seed", proxy.seed)
            is_started.set()
            errors = process.communicate(timeout=TIMEOUT_SECONDS)[1].decode()
        self.attempts += [(request, body) for body in bodies]
        self.check_change(request)
        if process.returncode == -signal.SIGKILL:
            if self.random.random() < 0.4:
                self.deliver_attempt(*self.attempts[-1])
        elif process.returncode != 0:
            assert not must_succeed, errors
        elif request.value is None:
            assert self.table is None or self.table.version != request.dropped_version
        elif not request.has_effect:
            assert self.table is not None and self.table.value == request.value, errors
            request.has_effect = True

    def deliver_attempt(self, request, body):
        def send_command():
            with self.cluster.open_socket() as connection:
                connection.sendall(encode_frame(CHANGE_CATALOG, body))
                return read_frame(connection.makefile("rb"))[1][0] != CATALOG_UNAVAILABLE

        wait_until(send_command)
        self.check_change(request)

    def start_request(self, request):
        self.requests.append(request)
        self.run_request(request)

    def import_rows(self):
        value = next(self.values)
        files = ArrayFiles(self.directory, str(value)).save_arrays(IDS, make_rows(value))
        self.start_request(Request(["import", "--table", self.name, *files.flags], value))

    def dump_table(self):
        if self.table is not None:
            path = self.directory / f"{next(self.values)}.dump"
            slotkv.dump(self.client, path, tables=[self.name])
            self.unused_restores.append(Request(["restore", path], self.table.value))

    def restore_table(self):
        if self.unused_restores:
            self.start_request(self.unused_restores.pop(0))

    def drop_table(self):
        if self.table is None:
            return
        for version, state in self.client.list_versions(self.name):
            if state != "live":
                self.client.drop_version(version)
        command = ["table", "drop", self.name, "--expected", f"{self.name}@{self.table.version}"]
        self.start_request(Request(command, dropped_version=self.table.version))

    def repeat_request(self):
        if self.requests:
            request = self.random.choice(self.requests[-5:])
            self.run_request(request, request.value is not None and self.random.random() < 0.15)

    def repeat_attempt(self):
        if self.attempts:
            self.deliver_attempt(*self.random.choice(self.attempts[-12:]))

    def write_rows(self):
        """Creates the table if the name is unused."""
        if self.table is not None or not self.has_hidden_version():
            table = self.client.create_table(self.name, "int64", 1)
            table.put_rows(IDS, make_rows(next(self.values)))
            self.table = self.read_table()

    def publish_version(self):
        if self.table is not None:
            version = self.client.create_version(self.name, "int64", 1)
            version.put_rows(IDS, make_rows(next(self.values)))
            self.client.publish([version])
            self.table = self.read_table()

    def take_step(self):
        steps = {self.import_rows: 2, self.dump_table: 2, self.restore_table: 2, self.drop_table: 2,
                 self.repeat_request: 6, self.repeat_attempt: 3, self.write_rows: 4,
                 self.publish_version: 1}
        self.random.choices(list(steps), list(steps.values()))[0]()
        assert self.read_table() == self.table


@pytest.mark.parametrize("seed", range(3))
def test_lifecycles_match_the_model(shared_cluster, client, table_name, tmp_path, seed):
    model = LifecycleModel(shared_cluster, client, table_name, tmp_path, seed)
    for _ in range(STEP_COUNT):
        model.take_step()
