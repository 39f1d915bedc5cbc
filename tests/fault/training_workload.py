"""Trainers, rankers, a publisher, backups and a change stream, with every result verified.

Trainer t increments only column t of a row, so each element counts the updates that took effect.
"""

import collections
import functools
import random
import threading
import time
import traceback

import numpy
import slotkv
from harness.programs import TIMEOUT_SECONDS, finish_process
from step_log import Interval, StepLog, check_common_instant, locate_counts, locate_window

ROW_COUNT = 4096
ROWS_PER_STEP = 16
HOT_ROW_COUNT = 8
STEPS_PER_SECOND = 200  # Of all trainers together.
WINDOW_SIZE = 1000
INCREMENT_COUNT = 5
MODEL_ROW_IDS = numpy.arange(256)
COUNTER_TABLES = ("added", "trained")
MODEL_TABLES = ("users", "items")
# The value after each number of Adagrad steps with a gradient of -1 and a learning rate of 1.
ADAGRAD_VALUES = numpy.cumsum(numpy.append(0, numpy.arange(1, 10**6) ** -0.5), dtype=numpy.float32)
ADAGRAD_MIDPOINTS = (ADAGRAD_VALUES[:-1] + ADAGRAD_VALUES[1:]) / 2


def connect_client(cluster, node_count, **options):
    environment = cluster.programs.environment
    ca_file = environment.get("SLOTKV_TLS_CA_FILE")
    return slotkv.Client(
        list(map(cluster.get_address, range(node_count))), timeout=TIMEOUT_SECONDS, spin_duration=0,
        password=environment.get("SLOTKV_PASSWORD", ""),
        tls=slotkv.TlsOptions(ca_file) if ca_file else None, **options)


def decode_counts(rows):
    return numpy.searchsorted(ADAGRAD_MIDPOINTS, rows) if rows.dtype == numpy.float32 else rows


def draw_row_ids():
    return numpy.array([random.randrange(HOT_ROW_COUNT),
                        *random.sample(range(HOT_ROW_COUNT, ROW_COUNT), ROWS_PER_STEP - 1)])


def read_generation(client):
    """Returns the number of the publication that is live."""
    tables = client.open_tables(MODEL_TABLES)
    results = client.get_rows([(table, MODEL_ROW_IDS) for table in tables])
    generations = numpy.unique([rows for rows, _ in results])
    assert len(generations) == 1 and generations[0] > 0, f"mixed generations {generations}"
    return int(generations[0])


class CounterTable:
    """A table, with a lower and an upper bound on the count of each element."""

    def __init__(self, trainer_count):
        self.logs = [StepLog() for _ in range(trainer_count)]
        self._min_counts = numpy.zeros((ROW_COUNT, trainer_count), numpy.int64)
        self._max_counts = self._min_counts.copy()
        self._lock = threading.Lock()

    def read_counts(self, table, row_ids):
        """Fails if a count is older than an acknowledged or observed one, or was never sent."""
        with self._lock:
            min_counts = self._min_counts[row_ids]
        counts = decode_counts(table.get_rows(row_ids)[0])
        with self._lock:
            max_counts = self._max_counts[row_ids]
            self._min_counts[row_ids] = numpy.maximum(self._min_counts[row_ids], counts)
        is_wrong = (counts < min_counts) | (counts > max_counts)
        assert not is_wrong.any(), (
            f"rows {row_ids[is_wrong.nonzero()[0]]} of {table.name} count {counts[is_wrong]}, "
            f"expected {min_counts[is_wrong]} to {max_counts[is_wrong]}")
        return counts

    def increment_rows(self, table, trainer, row_ids):
        """Returns the number of rows whose outcome was unknown."""
        operands = numpy.zeros((len(row_ids), len(self.logs)), table.dtype)
        operands[:, trainer] = 1
        with self._lock:
            self._max_counts[row_ids, trainer] += 1
        expected_counts = self._max_counts[row_ids, trainer]
        unknown_count, pending_ids = 0, row_ids
        with self.logs[trainer].record_step(row_ids):
            while len(pending_ids):
                try:
                    if table.name == "trained":
                        table.apply_gradients(pending_ids, -operands[:len(pending_ids)], 1)
                    else:
                        table.add_rows(pending_ids, operands[:len(pending_ids)])
                    break
                except slotkv.UnknownOutcomeError as error:
                    unknown_count += int((error.statuses != slotkv.Status.OK).sum())
                    counts = self.read_counts(table, row_ids)[:, trainer]
                    pending_ids = pending_ids[error.statuses != slotkv.Status.OK]
                    pending_ids = numpy.intersect1d(pending_ids, row_ids[counts < expected_counts])
        with self._lock:
            self._min_counts[row_ids, trainer] = expected_counts
        return unknown_count

    def locate_rows(self, name, rows):
        """Returns the Interval of each trainer for a copy of all rows."""
        return {f"{name} {trainer}": locate_counts(log, counts)
                for trainer, (log, counts) in enumerate(zip(self.logs, decode_counts(rows).T))}


class TrainingWorkload:
    """`restore_cluster` is a running, empty cluster of three nodes."""

    def __init__(self, experiment, restore_cluster, output_directory, trainer_count):
        self.counts = collections.Counter()
        self.failures = []
        self._experiment = experiment
        self._restore_cluster = restore_cluster
        self._output_directory = output_directory
        self._trainer_count = trainer_count
        self._connect = functools.partial(connect_client, experiment.cluster, len(experiment.nodes))
        self._counters = {name: CounterTable(trainer_count) for name in COUNTER_TABLES}
        self._window_log, self._publication_log = StepLog(), StepLog()
        self._dump_paths = []
        self._live_versions = []
        self._is_stopping = threading.Event()
        self._threads = []
        self._client = self._connect()
        self._client.create_table("added", "int32", trainer_count)
        self._client.create_table("trained", "float32", trainer_count, optimizer=slotkv.Adagrad())
        self._window = self._client.create_table("window", "int64", 1)
        self._publish_model()

    def start_workers(self, backup_interval_seconds, dump_timeout_seconds):
        for trainer in range(self._trainer_count):
            self._start_worker(self._trainer_count / STEPS_PER_SECOND, self._train_rows,
                               self._connect().open_tables(COUNTER_TABLES), trainer)
        for mode in ("auto", "off", "all_slots"):
            client = self._connect(follower_reads=mode)
            self._start_worker(0.01, self._read_rows, client.open_tables(COUNTER_TABLES))
            self._start_worker(0.1, self._read_model, client)
        self._start_worker(0.005, self._advance_window)
        self._start_worker(3, self._publish_model)
        self._start_worker(backup_interval_seconds, self._check_stream, self._connect())
        self._start_worker(backup_interval_seconds, self._check_backup, dump_timeout_seconds)

    def stop_workers(self):
        self._is_stopping.set()
        for thread in self._threads:
            thread.join()

    def check_final_state(self):
        """Checks the cluster's tables, and restores the whole cluster from the last increments."""
        self._check_tables(self._client, Interval(time.monotonic_ns(), time.monotonic_ns()))
        interval = self._extend_backup(10 * TIMEOUT_SECONDS)
        self._restore_cluster.run_cli("restore", *self._dump_paths)
        with connect_client(self._restore_cluster, 3) as client:
            self._check_tables(client, interval)

    def _start_worker(self, interval_seconds, run_step, *arguments):
        def run_worker():
            while not self._is_stopping.wait(random.uniform(0, 2 * interval_seconds)):
                try:
                    run_step(*arguments)
                    self.counts[run_step.__name__.strip("_")] += 1
                except Exception:  # The other workers continue, to report every failure.
                    self.failures.append(traceback.format_exc())
                    self._experiment.log_event(f"FAILURE {self.failures[-1]}")
                    return

        self._threads.append(threading.Thread(target=run_worker))
        self._threads[-1].start()

    def _train_rows(self, tables, trainer):
        table, row_ids = random.choice(tables), draw_row_ids()
        phases = self._experiment.recorder.phases
        first_phase = len(phases) - 1
        if unknown_count := self._counters[table.name].increment_rows(table, trainer, row_ids):
            self.counts["unknown outcomes"] += unknown_count
            if not any(phase.is_outage for phase in phases[first_phase:]):
                self.failures.append(f"{unknown_count} unknown outcomes in {phases[-1].name}")
        self._counters[table.name].read_counts(table, row_ids)

    def _read_rows(self, tables):
        for table in tables:
            self._counters[table.name].read_counts(table, draw_row_ids())

    def _advance_window(self):
        row_id = self._window_log.count_steps() // 2
        with self._window_log.record_step():
            self._window.put_rows([row_id], [[row_id]])
        with self._window_log.record_step():
            self._window.delete_rows([row_id - WINDOW_SIZE])

    def _publish_model(self):
        rows = numpy.full((len(MODEL_ROW_IDS), 1), self._publication_log.count_steps() + 1)
        versions = [self._client.create_version(name, "int64", 1) for name in MODEL_TABLES]
        self._client.put_rows([(version, MODEL_ROW_IDS, rows) for version in versions])
        with self._publication_log.record_step():
            while not self._try_publish(versions):
                self.counts["aborted publications"] += 1
        for version in self._live_versions:
            try:
                version.put_rows(MODEL_ROW_IDS, rows)
            except (slotkv.TableReplacedError, slotkv.UnknownOutcomeError) as error:
                self.counts[type(error).__name__] += 1
            assert (version.get_rows(MODEL_ROW_IDS)[0] == rows - 1).all(), "a replaced row changed"
            self._client.drop_version(version)
        self._live_versions = versions

    def _try_publish(self, versions):
        """The nodes abort a publication if a slot stays unavailable."""
        try:
            self._client.publish(versions)
        except slotkv.CatalogError as error:
            self._experiment.log_event(f"  publish: {error}")
            return False
        return True

    def _read_model(self, client):
        start_time = time.monotonic_ns()
        try:
            generation = read_generation(client)
        except slotkv.TableDroppedError:
            return
        check_common_instant({"read": Interval(start_time, time.monotonic_ns()),
                              "publisher": self._publication_log.locate_cut(generation)})

    def _check_stream(self, client):
        table = client.open_table("trained")
        mirror = numpy.zeros((ROW_COUNT, self._trainer_count), numpy.float32)
        cursor = client.take_cut()
        for row_ids, rows in table.scan_rows():
            mirror[row_ids] = rows
        self._is_stopping.wait(2)
        start_time = time.monotonic_ns()
        cut = client.take_cut()
        intervals = {"take_cut": Interval(start_time, time.monotonic_ns())}
        try:
            for changes in table.read_changes(cursor, until=cut):
                mirror[changes.ids] = changes.rows
        except slotkv.CursorExpiredError:
            self.counts["expired cursors"] += 1
            return
        check_common_instant(intervals | self._counters["trained"].locate_rows("trained", mirror))

    def _extend_backup(self, timeout_seconds):
        """Adds a dump or an increment of 1 to 3 parts, and returns the Interval of its commands."""
        path = self._output_directory / f"backup-{len(self._dump_paths)}.dump"
        flags = ["--since", self._dump_paths[-1]] if self._dump_paths else []
        cluster = self._experiment.cluster
        part_count = random.randint(1, 3)
        start_time = time.monotonic_ns()
        processes = [cluster.programs.start_process(
            "slotkv", "dump", path, *flags, "--seed", cluster.seed, "--timeout", TIMEOUT_SECONDS,
            "--part", f"{part}/{part_count}") for part in range(part_count)]
        try:
            for process in processes:
                finish_process(process, timeout_seconds=timeout_seconds)
        finally:
            for process in processes:
                process.kill()
                process.wait()
        self._dump_paths.append(path)
        return Interval(start_time, time.monotonic_ns())

    def _delete_backup(self):
        self._dump_paths.clear()
        for path in self._output_directory.glob("backup-*"):
            path.unlink()

    def _check_backup(self, timeout_seconds):
        if len(self._dump_paths) > INCREMENT_COUNT:
            self._delete_backup()
        interval = self._extend_backup(timeout_seconds)
        names = (*COUNTER_TABLES, *MODEL_TABLES, "window")
        self._restore_cluster.run_cli("restore", *self._dump_paths,
                                      *(f"--table={name}" for name in names))
        with connect_client(self._restore_cluster, 3) as client:
            self._check_tables(client, interval)
            for name in names:
                client.drop_table(name)
        self.counts["restored backups"] += 1
        self._experiment.log_event(f"  {self._dump_paths[-1].name} took "
                                   f"{(interval.end - interval.start) / 1e9:.1f} s, and is a cut")

    def _check_tables(self, client, interval):
        """Fails unless the tables of `client` are those of one instant within `interval`."""
        window_ids = [row_id for row_ids, _ in client.open_table("window").scan_rows()
                      for row_id in row_ids.tolist()]
        intervals = {"command": interval,
                     "window": locate_window(self._window_log, set(window_ids), WINDOW_SIZE),
                     "publisher": self._publication_log.locate_cut(read_generation(client))}
        for name, counters in self._counters.items():
            rows, _ = client.open_table(name).get_rows(numpy.arange(ROW_COUNT))
            intervals |= counters.locate_rows(name, rows)
        check_common_instant(intervals)
