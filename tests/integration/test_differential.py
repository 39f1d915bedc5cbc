"""slotkv gives the replies and errors of Redis, or of the Valkey that --valkey-server names."""

import itertools
import random
import shutil
import socket
import subprocess

import pytest

from harness.programs import MIB, TIMEOUT_SECONDS, wait_until
from harness.wire import encode_command

YEAR_2100_SECONDS = 4_102_444_800
# The servers run a command at different moments.
TOLERANCES = {"TTL": TIMEOUT_SECONDS, "EXPIRETIME": TIMEOUT_SECONDS,
              "PTTL": TIMEOUT_SECONDS * 1000, "PEXPIRETIME": TIMEOUT_SECONDS * 1000}
INVALID_TIMES = ["", "x", "1.5", "+5", "05", "-0", " 5", "5 ", str(2**63), str(2**63 - 1)]
VALKEY_WORDS = {"IFEQ", "DELIFEQ"}


class Connection:
    def __init__(self, stream, convert_name=str):
        self._convert_name = convert_name
        self._stream = stream
        self._reader = stream.makefile("rb")

    def execute_commands(self, commands):
        """Sends `commands` as one pipeline, and returns their replies."""
        commands = [[self._convert_name(name), *arguments] for name, *arguments in commands]
        self._stream.sendall(b"".join(
            encode_command(*(str(word).encode() for word in command)) for command in commands))
        return [self._read_reply() for _ in commands]

    def _read_reply(self):
        line = self._reader.readline()[:-2]
        marker, text = line[:1], line[1:]
        if marker == b":":
            return int(text)
        if marker == b"$" and text != b"-1":
            return marker + self._reader.read(int(text) + 2)
        if marker in (b"*", b"%"):
            return [self._read_reply() for _ in range(int(text) * (1 + (marker == b"%")))]
        return line


class Comparison:
    """Runs commands on keys with the hash tag `tag`, on a node and on the reference server."""

    def __init__(self, cluster, reference, is_valkey):
        self.is_valkey = is_valkey
        self.tag = "{%s}" % cluster.list_keys_of_leader(0, 1)[0].decode()
        self._reference = reference
        self._cluster = cluster
        self.node = Connection(cluster.open_socket(0))

    def reconnect(self, convert_name=str):
        self.node = Connection(self._cluster.open_socket(0), convert_name)

    def select_protocol(self, version):
        for connection in (self.node, self._reference):
            connection.execute_commands([["HELLO", version]])

    def compare_replies(self, commands):
        commands = [command for command in commands
                    if self.is_valkey or not VALKEY_WORDS.intersection(command)]
        replies = zip(self.node.execute_commands(commands),
                      self._reference.execute_commands(commands))
        for index, (reply, expected) in enumerate(replies):
            if isinstance(reply, int) and isinstance(expected, int) and min(reply, expected) > 0:
                is_equal = abs(reply - expected) <= TOLERANCES.get(commands[index][0], 0)
            elif isinstance(reply, bytes) and reply.startswith(b"-"):
                is_equal = expected in (reply, reply.partition(b": ")[0])  # slotkv adds the cause.
            else:
                is_equal = reply == expected
            context = commands[max(0, index - 8):index + 1]
            assert is_equal, f"{reply!r:.200}, expected {expected!r:.200}, after {context!r:.2000}"


@pytest.fixture
def reference(pytestconfig, tmp_path):
    # In Debian's redis-tools, redis-check-rdb is the server; its name selects its mode.
    program = pytestconfig.getoption("--valkey-server") or shutil.which("redis-check-rdb")
    arguments = ["redis-server", "--port", "0", "--unixsocket", "socket", "--save", ""]
    with subprocess.Popen(arguments, executable=program, cwd=tmp_path,
                          stdout=subprocess.DEVNULL) as process, \
            socket.socket(socket.AF_UNIX) as stream:
        try:
            wait_until(lambda: stream.connect_ex(f"/proc/{process.pid}/cwd/socket") == 0)
            stream.settimeout(TIMEOUT_SECONDS)
            yield Connection(stream)
        finally:
            process.kill()


@pytest.fixture
def comparison(request, pytestconfig, shared_cluster, reference):
    comparison = Comparison(shared_cluster, reference, pytestconfig.getoption("--valkey-server"))
    comparison.tag += request.node.name
    return comparison


def compare_in_each_state(comparison, commands):
    """Runs each of `commands`, without its key, on an absent, a lasting and an expiring key."""
    key = comparison.tag
    for name, *arguments in commands:
        pipeline = []
        for setup in (["DEL", key], ["SET", key, "old"],
                      ["SET", key, "old", "EXAT", YEAR_2100_SECONDS]):
            pipeline += [setup, [name, key, *arguments], ["GET", key], ["PEXPIRETIME", key]]
        comparison.compare_replies(pipeline)


def list_combinations(options, max_count):
    return [list(itertools.chain(*combination)) for count in range(max_count + 1)
            for combination in itertools.product(options, repeat=count)]


@pytest.mark.parametrize("protocol_version", [2, 3])
def test_options_of_set_and_getex(comparison, protocol_version):
    comparison.select_protocol(protocol_version)
    options = [["NX"], ["xx"], ["GET"], ["KEEPTTL"], ["PERSIST"], ["IFEQ", "old"], ["IFEQ", "x"],
               ["EX", 1000], ["px", 9_000_000], ["EXAT", 1], ["PXAT", YEAR_2100_SECONDS * 2000],
               ["BOGUS"]]
    combinations = list_combinations(options, 2) + [["EX"], ["NX", "PX"], ["IFEQ"]]
    combinations += [["GET", *first, *second] for first in options[:7] for second in options[7:]]
    compare_in_each_state(comparison, [["SET", "new", *words] for words in combinations])
    compare_in_each_state(comparison, [["GETEX", *words] for words in combinations])


def test_options_of_expire(comparison):
    times = [("EXPIRE", 1000), ("EXPIRE", 0), ("PEXPIRE", -5), ("PEXPIRE", 10**15),
             ("EXPIREAT", YEAR_2100_SECONDS), ("EXPIREAT", -1), ("PEXPIREAT", 10**13)]
    options = list_combinations([["NX"], ["xx"], ["GT"], ["LT"], ["BOGUS"]], 2)
    compare_in_each_state(comparison, [[*time, *words] for time in times for words in options])


def test_invalid_times(comparison):
    commands = [["EXPIRE", -2**63], ["EXPIREAT", -2**63], ["PEXPIREAT", -2**63]]
    for time in INVALID_TIMES + ["0", "-1"]:
        commands += [["SET", "new", "EX", time], ["SET", "new", "NX", "PX", time],
                     ["SETEX", time, "new"], ["PSETEX", time, "new"], ["EXPIRE", time],
                     ["PEXPIRE", time, "GT"], ["EXPIRE", time, "BOGUS"]]
    compare_in_each_state(comparison, commands)
    key = comparison.tag
    comparison.compare_replies([["GETEX", key, "EX", time] for time in INVALID_TIMES + ["0"]])


def test_argument_counts(comparison):
    names = ["GET", "SET", "MGET", "MSET", "DEL", "UNLINK", "EXISTS", "SETNX", "SETEX", "PSETEX",
             "GETSET", "GETDEL", "GETEX", "MSETNX", "DELIFEQ", "EXPIRE", "PEXPIRE", "EXPIREAT",
             "PEXPIREAT", "PERSIST", "TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME"]
    comparison.compare_replies([[name] for name in names])
    compare_in_each_state(
        comparison, [[name] + [comparison.tag] * count for name in names for count in range(4)])


def draw_command(generator, keys, serial):
    """Returns a valid command. No two times to live are close enough for a clock to order them."""
    key, other_key = generator.choices(keys, k=2)
    value = generator.choice(["", "a", "b", "c" * 3000])
    seconds = 1000 * (1 + serial * 7919 % 100_003)
    unix_seconds = generator.choice([1, YEAR_2100_SECONDS, YEAR_2100_SECONDS + 1000])
    expiry = generator.choice([["EX", seconds], ["PX", seconds * 1000], ["EXAT", unix_seconds]])
    set_options = (generator.choice([[], ["NX"], ["XX"], ["IFEQ", generator.choice("ab")]])
                   + generator.choice([[], ["GET"]]) + generator.choice([[], ["KEEPTTL"], expiry]))
    expire_options = generator.choice([[], ["NX"], ["XX"], ["GT"], ["LT"], ["XX", "LT"]])
    return generator.choice(5 * [["SET", key, value, *set_options]] + [
        ["GET", key], ["MGET", key, other_key], ["EXISTS", key, other_key], ["TTL", key],
        ["PTTL", key], ["EXPIRETIME", key], ["PEXPIRETIME", key], ["DEL", key, other_key],
        ["UNLINK", key], ["MSET", key, value, other_key, "a"], ["SETNX", key, value],
        ["MSETNX", key, value, other_key, "b"], ["SETEX", key, seconds, value],
        ["GETSET", key, value], ["GETDEL", key], ["GETEX", key, *expiry], ["DELIFEQ", key, value],
        ["GETEX", key, "PERSIST"], ["PERSIST", key], ["EXPIRE", key, seconds, *expire_options],
        ["EXPIREAT", key, unix_seconds, *expire_options],
    ])


def compare_random_commands(comparison, keys, serials):
    generator = random.Random(serials.start)
    commands = (draw_command(generator, keys, serial) for serial in serials)
    while pipeline := list(itertools.islice(commands, generator.choice([1, 5, 60]))):
        comparison.compare_replies(pipeline)


@pytest.mark.smoke
def test_random_pipelines_on_few_keys(comparison):
    keys = [f"{comparison.tag}{index}" for index in range(4)]
    compare_random_commands(comparison, keys, range(5000))


def test_random_pipelines_on_values_that_a_restart_has_left_on_flash(
        pytestconfig, cluster, reference):
    cluster.create()
    cluster.wait_until_settled()
    comparison = Comparison(cluster, reference, pytestconfig.getoption("--valkey-server"))
    keys = [f"{comparison.tag}{index:0{index % 20}}" for index in range(500)]
    compare_random_commands(comparison, keys, range(3000))
    # With far more rows than its cache holds, a partition does not warm it after the restart.
    client = cluster.connect_to_node(0)
    for index in range(100):
        client.set(f"{comparison.tag}filler{index}", bytes(MIB))
    cluster.kill_processes(0, 1, 2)
    cluster.run_local("start")
    cluster.wait_until_settled()
    # The resend guard knows this address's writes from before the crash, but none of these keys.
    comparison.reconnect()
    compare_random_commands(comparison, [f"{key}new" for key in keys], range(6000, 7000))
    comparison.reconnect(str.lower)  # No write then equals one from before the crash.
    comparison.compare_replies([["PEXPIRETIME", key] for key in keys])
    compare_random_commands(comparison, keys, range(3000, 6000))
    assert cluster.connect_to_node(0).info()["flash_reads"] > 0
