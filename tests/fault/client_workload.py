"""A recorded load through the Python client, redis-py and the bulk commands.

slotkv-record covers the C++ client and plain RESP. This adds the layers above them, and puts
scans, dumps, imports and exports into the same history as gets, conditions and expiry times.
"""

import asyncio
import collections
import concurrent.futures
import contextlib
import itertools
import json
import random
import threading
import time

import numpy
import redis
import slotkv
from harness.bulk import ArrayFiles
from harness.dump import read_dump
from harness.programs import TIMEOUT_SECONDS

KEY_PREFIX = "recorded:"
# Half of the keys exceed the 16 bytes that the index stores inline. The first four share a slot.
KEYS = [f"{KEY_PREFIX}{'{t}' * (index < 4)}{index}{'-' * 20 * (index % 2)}" for index in range(48)]
ROW_IDS = range(256)
ROW_DIMENSION = 64
FILLER_ROW_COUNT = 16_000
COLD_KEY_PREFIX = "cold:"
COLD_KEYS = [f"{COLD_KEY_PREFIX}{index}{'-' * 20 * (index % 2)}" for index in range(1500)]
TIMES_TO_LIVE_MS = (5, 50, 500, 5000)
CLOCK_TOLERANCE_MS = 2
# A change of leader delays expiry by one message, and a restart of all replicas by up to 150 ms.
MAX_LOST_TIME_MS = 150
NEVER = 2**63 - 1
# The cluster has the default topology. Only `leaders` may send MOVED or TRYAGAIN.
REFUSALS = ("UNAVAILABLE", "CLUSTERDOWN")


def encode_value(key, value_id):
    return f"{value_id}:{key}:".encode() * (1 + value_id % 40)


def decode_value(key, value):
    if value is None:
        return None
    value_id = int(value.partition(b":")[0])
    assert value == encode_value(key, value_id), f"key {key} has a torn or foreign value"
    return value_id


def encode_rows(row_ids, value_id):
    rows = numpy.full((len(row_ids), ROW_DIMENSION), value_id, numpy.int64)
    rows[:, 0] = row_ids
    return rows


def decode_rows(row_ids, rows):
    """Returns the value ID by the row's name in the history."""
    assert (rows[:, 0] == row_ids).all() and (rows[:, 1:] == rows[:, 1:2]).all(), "a row is torn"
    return {f"row:{row_id}": value_id for row_id, value_id in rows[:, :2].tolist()}


def name_rows(row_ids):
    return [f"row:{row_id}" for row_id in row_ids]


class ClientWorkload:
    """Replaces Experiment.recorder. An error of a native client fails the test."""

    def __init__(self, experiment, output_directory):
        self._cluster = experiment.cluster
        self._nodes = list(experiment.nodes)
        self._seeds = list(map(self._cluster.get_address, self._nodes))
        self._output_directory = output_directory
        self._random = random.Random(experiment.random.getrandbits(32))
        self._value_ids = itertools.count(1)
        self._last_value_ids = {}  # By key; a likely operand of a successful comparison.
        self._operations = []
        self._fault_intervals = []  # The start and end time of each fault, in ascending order.
        self._is_stopping = threading.Event()
        self._executor = concurrent.futures.ThreadPoolExecutor(32)
        self._futures = []
        self._client = self._connect()
        self._table = self._client.create_table("recorded", "int64", ROW_DIMENSION)
        self._filler = self._client.create_table("filler", "int64", ROW_DIMENSION)
        self._write_filler(numpy.arange(FILLER_ROW_COUNT))

    def start_workers(self):
        workers = [self._run_async_client, self._run_scans, self._run_bulk_commands,
                   self._run_table_drops, self._run_cold_keys, self._run_filler]
        self._futures = [
            *map(self._executor.submit, workers),
            *(self._executor.submit(self._run_client, mode)
              for mode in ("off", "hot_slots", "all_slots", "all_slots")),
            *(self._executor.submit(self._run_redis_client, node) for node in self._nodes),
        ]

    def stop_workers(self):
        self._is_stopping.set()
        self._executor.shutdown()

    def start_phase(self, name, is_outage=False):
        self._raise_worker_errors()
        self._fault_intervals.append([time.monotonic_ns(), NEVER])

    def wait_until_available(self):
        """The last call of a phase, which follows the cluster's recovery, ends its fault."""
        self._table.get_rows(ROW_IDS)
        self._write_filler(numpy.arange(0, FILLER_ROW_COUNT, 16))
        if self._fault_intervals:
            self._fault_intervals[-1][1] = time.monotonic_ns()

    def check_history(self):
        """Stops the workers, reads everything once more, and checks each key's operations."""
        self.stop_workers()
        self._raise_worker_errors()
        self._read_keys("final", self._client, KEYS)
        self._read_rows("final", self._table, ROW_IDS)
        self._widen_expiry_windows()
        path = self._output_directory / "history.jsonl"
        path.write_text("".join(json.dumps(operation) + "\n" for operation in self._operations))
        counts = collections.Counter((operation["client"], operation["outcome"])
                                     for operation in self._operations)
        print(", ".join(f"{client} {outcome}: {count}"
                        for (client, outcome), count in sorted(counts.items())))
        print(self._cluster.programs.run_command("slotkv-check", path).stdout.decode())
        for client in ("off", "hot_slots", "all_slots", "async", "redis", "scan", "dump", "import",
                       "export", "drop"):
            assert counts[client, "ok"] > 0, client
        path.unlink()

    def _widen_expiry_windows(self):
        """Adds MAX_LOST_TIME_MS for each write whose key's lifetime overlaps a fault."""
        for operation in self._operations:
            window = operation.get("options", {}).get("expires")
            if window and window[1] != NEVER and any(
                    start_time <= window[1] and operation["start"] <= end_time
                    for start_time, end_time in self._fault_intervals):
                window[1] += MAX_LOST_TIME_MS * 10**6

    def _raise_worker_errors(self):
        for future in self._futures:
            if future.done():
                future.result()

    def _connect(self, client_class=slotkv.Client, **options):
        return client_class(self._seeds, password="", timeout=TIMEOUT_SECONDS, spin_duration=0,
                            **options)

    def _repeat_until_stopped(self, interval_seconds):
        while not self._is_stopping.wait(interval_seconds):
            yield

    @contextlib.contextmanager
    def _record(self, client, operation_type, keys):
        """Yields an operation per key, whose outcome is "ok" unless the block changes it."""
        operations = {key: {"client": client, "key": key, "type": operation_type, "outcome": "ok",
                            "start": time.monotonic_ns(), "value": None} for key in keys}
        yield operations
        end_time = time.monotonic_ns()
        self._operations.extend(operation | {"end": end_time} for operation in operations.values())

    @contextlib.contextmanager
    def _record_gets(self, client, keys):
        """Yields a dictionary for the value IDs of those `keys` that are present."""
        with self._record(client, "get", keys) as operations:
            value_ids = {}
            yield value_ids
            for key, value_id in value_ids.items():
                operations[key]["value"] = self._last_value_ids[key] = value_id

    @contextlib.contextmanager
    def _record_row_puts(self, client, row_ids):
        """Yields the rows to write."""
        value_id = next(self._value_ids)
        with self._record(client, "put", name_rows(row_ids)) as operations:
            for operation in operations.values():
                operation["value"] = value_id
            yield encode_rows(row_ids, value_id)

    @contextlib.contextmanager
    def _record_write(self, client, key):
        """Yields a random write of `key`, and its arguments for Client.put() or delete()."""
        is_put = self._random.random() < 0.85
        conditions = ["absent", "present", "equal", None] if is_put else ["equal", None]
        condition = self._random.choice(conditions)
        expected_id = self._last_value_ids.get(key) or 0
        options = {"condition": condition, "expected": expected_id} if condition else {}
        arguments = {"key": key}
        if condition:
            is_equal = condition == "equal"
            arguments[f"if_{condition}"] = encode_value(key, expected_id) if is_equal else True
        ttl_ms = self._random.choice((0, 0, *TIMES_TO_LIVE_MS)) if is_put else 0
        with self._record(client, "put" if is_put else "delete", [key]) as operations:
            operation = operations[key]
            operation["options"] = options
            if is_put:
                operation["value"] = next(self._value_ids)
                arguments["value"] = encode_value(key, operation["value"])
                if ttl_ms:
                    arguments["ttl"] = ttl_ms / 1000
                elif self._random.random() < 0.5:
                    arguments["keep_ttl"] = options["keeps_expiry"] = True
            yield operation, arguments
            if ttl_ms:
                latest_time = time.monotonic_ns() + (ttl_ms + CLOCK_TOLERANCE_MS) * 10**6
                options["expires"] = [operation["start"] + (ttl_ms - CLOCK_TOLERANCE_MS) * 10**6,
                                      latest_time if operation["outcome"] == "ok" else NEVER]

    def _draw_key(self):
        """Draws the last keys rarely, so that they expire unread."""
        return KEYS[int(self._random.random() ** 4 * len(KEYS))]

    def _draw_keys(self):
        return sorted({self._draw_key() for _ in range(4)})

    def _draw_row_ids(self):
        return self._random.sample(ROW_IDS, 8)

    def _read_keys(self, name, client, keys):
        with self._record_gets(name, keys) as value_ids:
            value_ids.update(zip(keys, map(decode_value, keys, client.get_many(keys))))

    def _read_rows(self, name, table, row_ids):
        with self._record_gets(name, name_rows(row_ids)) as value_ids:
            rows, found = table.get_rows(row_ids)
            value_ids.update(decode_rows(numpy.array(row_ids)[found], rows[found]))

    def _run_client(self, mode):
        with self._connect(follower_reads=mode) as client:
            table = client.open_table("recorded")
            for _ in self._repeat_until_stopped(0.002):
                with self._record_write(mode, self._draw_key()) as (operation, arguments):
                    method = getattr(client, operation["type"])
                    operation["options"]["passed"] = method(**arguments)
                self._read_keys(mode, client, self._draw_keys())
                row_ids = self._draw_row_ids()
                if self._random.random() < 0.1:
                    with self._record(mode, "delete", name_rows(row_ids)):
                        table.delete_rows(row_ids)
                else:
                    with self._record_row_puts(mode, row_ids) as rows:
                        table.put_rows(row_ids, rows)
                self._read_rows(mode, table, self._draw_row_ids())

    def _run_async_client(self):
        """Its short timeouts and cancellations leave writes with unknown outcomes."""
        async def run_task(client):
            while not self._is_stopping.is_set():
                await asyncio.sleep(0.005)
                with self._record_write("async", self._draw_key()) as (operation, arguments):
                    call = getattr(client, operation["type"])(**arguments, timeout=0.5)
                    try:
                        wait_seconds = self._random.choice((0.3, None))
                        operation["options"]["passed"] = await asyncio.wait_for(call, wait_seconds)
                    except slotkv.RequestTimeoutError:
                        operation["outcome"] = "failed"
                    except (slotkv.UnknownOutcomeError, asyncio.TimeoutError):
                        operation["outcome"] = "unknown"
                keys = self._draw_keys()
                with self._record_gets("async", keys) as value_ids:
                    values = await client.get_many(keys)
                    value_ids.update(zip(keys, map(decode_value, keys, values)))

        async def run_tasks():
            async with self._connect(slotkv.AsyncClient, follower_reads="all_slots") as client:
                await asyncio.gather(*(run_task(client) for _ in range(3)))

        asyncio.run(run_tasks())

    def _run_redis_client(self, node):
        """Stays at `node` after READONLY, whatever its role, and never resends."""
        connection = redis.Connection("127.0.0.1", self._cluster.base_port + node,
                                      socket_timeout=TIMEOUT_SECONDS)

        def execute_command(*arguments):
            connection.send_command(*arguments)
            return connection.read_response()

        for _ in self._repeat_until_stopped(0.002):
            key = self._draw_key()
            try:
                execute_command("READONLY")
                with self._record_gets("redis", [key]) as value_ids:
                    value_ids[key] = decode_value(key, execute_command("GET", key))
            except redis.ConnectionError:
                continue
            except redis.ResponseError as error:
                assert str(error).startswith(REFUSALS), error
                continue
            with self._record_write("redis", key) as (operation, arguments):
                try:
                    reply = execute_command(*format_command(**arguments))
                    if "condition" in operation["options"]:
                        operation["options"]["passed"] = bool(reply)
                except redis.ConnectionError:
                    operation["outcome"] = "unknown"
                except redis.ResponseError as error:
                    is_refused = str(error).startswith(REFUSALS)
                    assert is_refused or str(error).startswith("UNKNOWNOUTCOME"), error
                    operation["outcome"] = "failed" if is_refused else "unknown"

    def _run_scans(self):
        """A scan counts as a get of every key that lasts as long as the scan."""
        for _ in self._repeat_until_stopped(0.1):
            with self._record_gets("scan", KEYS) as value_ids:
                for key, value in self._client.scan(KEY_PREFIX):
                    value_ids[key.decode()] = decode_value(key.decode(), value)
            with self._record_gets("scan", name_rows(ROW_IDS)) as value_ids:
                for row_ids, rows in self._table.scan_rows():
                    value_ids.update(decode_rows(row_ids, rows))

    def _run_bulk_commands(self):
        run_cli = self._cluster.run_cli
        files = ArrayFiles(self._output_directory, "rows")
        dump_path = self._output_directory / "all.dump"
        for _ in self._repeat_until_stopped(0.1):
            with self._record_row_puts("import", ROW_IDS) as rows:
                files.save_arrays(numpy.array(ROW_IDS), rows)
                run_cli("import", "--table", "recorded", *files.flags)
            with self._record_gets("export", name_rows(ROW_IDS)) as value_ids:
                run_cli("export", "--table", "recorded", "--overwrite", *files.flags)
                row_ids = numpy.load(files.ids)
                value_ids.update(decode_rows(row_ids, numpy.load(files.rows)))
                assert len(value_ids) == len(row_ids), "the export repeats a row"
            run_cli("export", "--table", "filler", "--overwrite", *files.flags)
            assert sorted(numpy.load(files.ids).tolist()) == list(range(FILLER_ROW_COUNT))
            with self._record_gets("dump", KEYS) as value_ids:
                run_cli("dump", dump_path, "--overwrite")
                values = read_dump(dump_path)
                value_ids.update((key, decode_value(key, values.get(key.encode()))) for key in KEYS)
            assert len(values) > FILLER_ROW_COUNT

    def _run_table_drops(self):
        """A re-created table starts empty, and another client's old handle stops working."""
        with self._connect(follower_reads="all_slots") as other_client:
            row_ids = range(1000, 1016)
            for _ in self._repeat_until_stopped(0):
                table = self._client.create_table("dropped", "int64", ROW_DIMENSION)
                self._read_rows("drop", table, row_ids)
                with self._record_row_puts("drop", row_ids) as rows:
                    table.put_rows(row_ids, rows)
                old_table = other_client.open_table("dropped")
                self._read_rows("drop", old_table, row_ids)
                with self._record("drop", "delete", name_rows(row_ids)):
                    self._client.drop_table("dropped")
                with contextlib.suppress(slotkv.TableDroppedError):
                    old_table.put_rows(row_ids, rows)
                    raise AssertionError("the handle of a dropped table has accepted a put")

    def _run_cold_keys(self):
        """The only writer of keys that stay unchanged through cleaning, restarts and copies."""
        expected_states = {}  # The value and the expiry time of each key that is present.

        def check_key(key):
            assert client.get_with_expiry(key) == expected_states.get(key, (None, None)), key

        with self._connect(follower_reads="all_slots") as client:
            client.put_many({key: encode_value(key, 0) for key in COLD_KEYS}, ttl=86400)
            expected_states.update(zip(COLD_KEYS, map(client.get_with_expiry, COLD_KEYS)))
            for _ in self._repeat_until_stopped(0.005):
                key = self._random.choice(COLD_KEYS)
                old_value, old_time = expected_states.get(key, (None, None))
                condition = {"if_equal": old_value} if old_value else {"if_absent": True}
                value = encode_value(key, next(self._value_ids))
                check_key(self._random.choice(COLD_KEYS))
                action = self._random.choice(("delete", "expire", "keep_ttl", "set_ttl"))
                if action == "delete":
                    assert client.delete(key, if_equal=old_value or value) == bool(old_value), key
                    expected_states.pop(key, None)
                elif action == "expire":
                    assert client.put(key, value, ttl=0.001, **condition), key
                    time.sleep((1 + CLOCK_TOLERANCE_MS) / 1000)
                    expected_states.pop(key, None)
                elif action == "keep_ttl":
                    assert client.put(key, value, keep_ttl=True, **condition), key
                    expected_states[key] = value, old_time
                else:
                    assert client.put(key, value, ttl=86400, **condition), key
                    expected_states[key] = value, client.get_with_expiry(key)[1]
            assert dict(client.scan(COLD_KEY_PREFIX)) == {
                key.encode(): value for key, (value, _) in expected_states.items()}
            for key in COLD_KEYS:
                check_key(key)

    def _write_filler(self, row_ids):
        self._filler.put_rows(row_ids, encode_rows(row_ids, 0))

    def _run_filler(self):
        """Keeps the cleaner running."""
        for _ in self._repeat_until_stopped(0.05):
            self._write_filler(self._random.sample(range(FILLER_ROW_COUNT), 1000))


def format_command(key, value=None, ttl=None, keep_ttl=False, if_absent=False, if_present=False,
                   if_equal=None):
    """Returns the RESP command for the arguments of Client.put() or Client.delete()."""
    if value is None:
        return ["DELIFEQ", key, if_equal] if if_equal else ["DEL", key]
    return ["SET", key, value, *["NX"] * if_absent, *["XX"] * if_present, *["KEEPTTL"] * keep_ttl,
            *(["IFEQ", if_equal] if if_equal else []), *(["PX", round(ttl * 1000)] if ttl else [])]
