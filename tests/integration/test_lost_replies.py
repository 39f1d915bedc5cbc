"""What the end of a RESP connection shows about its replies, and which equal writes are refused."""

import concurrent.futures
import contextlib
import itertools
import socket
import struct
import threading
import time

import pytest
import redis

from harness.bulk import import_client_package
from harness.programs import MIB, TIMEOUT_SECONDS, wait_until
from harness.wire import encode_command
from test_tls import open_tls_socket

OK = b"+OK\r\n"
REFUSAL = b"-UNKNOWNOUTCOME this write may repeat one whose reply was lost\r\n"
STOP_REFUSAL = b"-UNAVAILABLE this node is stopping; the command had no effect\r\n"
LEADER, RECEIVER, OBSERVER = 0, 1, 2
CLIENT_TIMEOUT_SECONDS = 0.2


def start_cluster(cluster, **settings):
    """Returns a list of one key that node LEADER leads."""
    cluster.create(**settings)
    cluster.wait_until_settled()
    return cluster.list_keys_of_leader(LEADER, 1)


def execute_command(connection, *command):
    """Returns the first line of the reply."""
    connection.sendall(encode_command(*command))
    with connection.makefile("rb") as reader:
        return reader.readline()


def connect_from_host(cluster, source_host):
    return socket.create_connection(("127.0.0.1", cluster.base_port + OBSERVER), TIMEOUT_SECONDS,
                                    (source_host, 0))


def execute_once(cluster, *command):
    with cluster.open_socket(OBSERVER) as connection:
        return execute_command(connection, *command)


def test_rejected_connection_does_not_settle_the_writes_of_another(cluster):
    [key] = start_cluster(cluster, cores=1, server_option="max-connections=20")
    observer = cluster.connect_to_node(OBSERVER)
    with contextlib.ExitStack() as stack:
        def is_accepted():
            connection = stack.enter_context(cluster.open_socket(RECEIVER))
            if execute_command(connection, b"PING") != b"+PONG\r\n":
                connection.close()
                return False
            accepted_connections.append(connection)
            return True

        accepted_connections = []
        wait_until(lambda: not is_accepted())
        accepted_connections[-1].sendall(encode_command(b"SET", key, b"value"))
        wait_until(lambda: observer.delete(key))
        assert not is_accepted()
        time.sleep(CLIENT_TIMEOUT_SECONDS)
    assert execute_once(cluster, b"SET", key, b"value") == REFUSAL


def test_answered_part_of_a_slow_pipeline_is_remembered(cluster):
    [key] = start_cluster(cluster)
    observer = cluster.connect_to_node(OBSERVER)
    with cluster.open_socket(RECEIVER) as connection:  # It ends before any reply is read.
        connection.sendall(b"SET %s value\r\nSET" % key)
        wait_until(lambda: observer.delete(key))
        for index in range(40):
            time.sleep(0.1)
            connection.sendall(b" {%s}%d value\r\nSET" % (key, index))
    assert execute_once(cluster, b"SET", key, b"value") == REFUSAL


def test_write_is_remembered_if_the_node_discards_later_commands(cluster):
    [key] = start_cluster(cluster)
    with cluster.open_socket(RECEIVER) as connection, connection.makefile("rb") as reader:
        connection.sendall(encode_command(b"SET", key, b"value") + b"*x\r\nPING\r\n")
        assert reader.read().startswith(OK + b"-ERR")
    assert cluster.connect_to_node(OBSERVER).delete(key) == 1
    assert execute_once(cluster, b"SET", key, b"value") == REFUSAL


def test_write_is_remembered_if_a_proxy_reads_its_reply_after_the_client_timeout(cluster):
    [key] = start_cluster(cluster)
    cluster.connect_to_node(LEADER).set(key, "value")
    [leader] = cluster.get_processes(LEADER)
    with cluster.open_socket(RECEIVER) as proxy, proxy.makefile("rb") as reader:
        leader.suspend()
        wait_until(lambda: leader.status() == "stopped")
        proxy.sendall(encode_command(b"SET", key, b"newer", b"XX"))
        time.sleep(CLIENT_TIMEOUT_SECONDS)
        proxy.shutdown(socket.SHUT_WR)
        leader.resume()
        assert reader.read() == OK
    assert cluster.connect_to_node(OBSERVER).set(key, "newest")
    assert execute_once(cluster, b"SET", key, b"newer", b"XX") == REFUSAL


def test_stopping_node_answers_the_pipeline_in_progress(cluster):
    [key] = start_cluster(cluster)
    write_count = 100_000
    pipeline = b"".join(b"SET {%s}%d value\r\n" % (key, index) for index in range(write_count))
    observer = cluster.connect_to_node(OBSERVER)
    with cluster.open_socket(RECEIVER) as connection, connection.makefile("rb") as reader, \
            concurrent.futures.ThreadPoolExecutor() as pool:
        [receiver] = cluster.get_processes(RECEIVER)
        sender = pool.submit(connection.sendall, pipeline)
        replies = [reader.readline()]
        receiver.terminate()
        replies += [reader.readline() for _ in range(write_count - 1)]
        sender.result()
    assert set(replies) <= {OK, STOP_REFUSAL}
    assert observer.dbsize() == replies.count(OK)


def test_stopping_node_waits_for_a_slow_redis_py_client(cluster):
    """It sends more slowly than the node answers, and then takes seconds to read the errors."""
    [key] = start_cluster(cluster)
    piece_count, write_count = 100, 500_000
    with cluster.open_socket(RECEIVER) as connection, connection.makefile("rb") as reader:
        assert execute_command(connection, b"CLIENT", b"SETINFO", b"LIB-NAME", b"redis-py") == OK
        assert execute_command(connection, b"SET", key, b"first") == OK
        [receiver] = cluster.get_processes(RECEIVER)
        for index in range(piece_count):
            connection.sendall(b"SET %s %d\r\n" % (key, index))
            if index == 0:
                receiver.terminate()
            time.sleep(0.02)
        connection.sendall(b"SET %s last\r\n" % key * write_count)
        for index in range(piece_count + write_count):
            assert reader.readline() in (OK, STOP_REFUSAL)
            if index % 1000 == 0:
                time.sleep(0.01)


def test_paused_pipeline_is_remembered_if_a_stopping_node_closes_it_early(cluster):
    """Another pipeline delays the exit, so the node closes its idle connections before it."""
    [key] = start_cluster(cluster)
    command = (b"SET", key, b"value")
    with cluster.open_socket(RECEIVER) as paused, cluster.open_socket(RECEIVER) as busy:
        assert execute_command(busy, b"CLIENT", b"SETINFO", b"LIB-NAME", b"redis-py") == OK
        assert execute_command(busy, b"SET", b"other", b"first") == OK
        paused.sendall(encode_command(*command))
        assert paused.recv(len(OK), socket.MSG_PEEK) == OK
        assert cluster.connect_to_node(OBSERVER).delete(key) == 1
        cluster.get_processes(RECEIVER)[0].terminate()
        with contextlib.suppress(ConnectionError):
            for index in range(150):
                busy.sendall(b"SET other %d\r\n" % index)
                time.sleep(0.02)
    assert execute_once(cluster, *command) == REFUSAL


def test_stopping_node_refuses_no_command_of_a_busy_asynchronous_client(cluster):
    [key] = start_cluster(cluster)
    commands = b"SET %s value\r\nEXISTS %s\r\n" % (key, key)
    with cluster.open_socket(RECEIVER) as connection, connection.makefile("rb") as reader:
        connection.sendall(commands * 20)  # Some EXISTS always awaits its SET.
        assert reader.readline() == OK
        cluster.get_processes(RECEIVER)[0].terminate()
        with contextlib.suppress(ConnectionError):
            while reply := reader.readline():
                assert reply in (OK, b":1\r\n")
                if reply == OK:
                    connection.sendall(commands)


def test_commands_behind_a_long_reply_are_refused_while_memory_is_short(cluster):
    start_cluster(cluster, memory=64 * MIB)
    keys = [b"row:%040d" % index for index in range(2000)]
    value, read_count = bytes(2000), 200
    client = cluster.connect_to_node()
    pipeline = client.pipeline(transaction=False)
    for key in keys:
        pipeline.set(key, value)
    pipeline.execute()
    for _ in range(read_count):
        pipeline.mget(keys)
    replies = pipeline.execute(raise_on_error=False)
    errors = [str(reply) for reply in replies if reply != [value] * len(keys)]
    assert errors and all(error.startswith("UNAVAILABLE") for error in errors)
    assert client.get(keys[0]) == value
    assert client.info()["evicted_clients"] == 0


def test_idle_connections_do_not_refuse_equal_writes(cluster):
    [key] = start_cluster(cluster)
    refresh = (b"SET", key, b"value", b"EX", b"600")
    resent_write = (b"SET", b"resent", b"value")
    with contextlib.ExitStack() as stack:
        for _ in range(9):
            assert execute_command(stack.enter_context(cluster.open_socket(LEADER)), *refresh) == OK
        balancer = stack.enter_context(cluster.open_socket(RECEIVER))
        balancer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        assert execute_command(balancer, *resent_write) == OK
        assert execute_command(balancer, b"DEL", b"resent") == b":1\r\n"
        writer = stack.enter_context(cluster.open_socket(RECEIVER))
        for _ in range(10):  # The period exceeds the guard's timeout of 1.5 s.
            time.sleep(1.6)
            assert execute_command(writer, *refresh) == OK
    assert execute_once(cluster, *resent_write) == REFUSAL  # It follows an idle connection's reset.


def test_conditional_write_before_a_read_is_not_refused(cluster):
    [key] = start_cluster(cluster)
    clients = [cluster.connect_to_node(LEADER) for _ in range(2)]
    for client in clients * 3:
        pipeline = client.pipeline(transaction=False)
        assert pipeline.set(key, "value", nx=True).get(key).execute() == [True, b"value"]
        assert client.delete(key) == 1
        time.sleep(CLIENT_TIMEOUT_SECONDS)


def test_native_write_does_not_close_a_probed_connection(cluster):
    [key] = start_cluster(cluster)
    stop_event = threading.Event()

    def use_lock():
        with import_client_package().Client(cluster.get_address(LEADER)) as client:
            while not stop_event.wait(0.01):
                if client.put(key, b"native", if_absent=True):
                    client.delete(key)

    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(cluster.open_socket(RECEIVER)) for _ in range(2)]
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        native_writer = pool.submit(use_lock)
        stack.callback(stop_event.set)
        for connection in itertools.islice(itertools.cycle(connections), 20):
            # The delayed acknowledgement makes the probe take 40 ms.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
            reply = execute_command(connection, b"SET", key, b"value", b"NX")
            assert reply in (OK, b"$-1\r\n")
            if reply == OK:
                assert execute_command(connection, b"DEL", key) == b":1\r\n"
            time.sleep(CLIENT_TIMEOUT_SECONDS)
    native_writer.result()


@pytest.mark.parametrize("reads_until_end", [False, True])
def test_quit_over_tls_leaves_no_write_in_doubt(cluster, reads_until_end):
    cluster.create(tls=True)
    ca_path = cluster.directory / "tls" / "ca.pem"
    client = redis.Redis("127.0.0.1", cluster.base_port, ssl=True, ssl_ca_certs=ca_path)
    for key in (b"a", b"b", b"c"):
        with open_tls_socket(cluster, ca_path) as connection:
            assert execute_command(connection, b"SET", key, b"value") == OK
            assert execute_command(connection, b"DEL", key) == b":1\r\n"
            assert execute_command(connection, b"QUIT") == OK
            assert not reads_until_end or connection.recv(1) == b""
        assert client.set(key, "value")


def test_pipeline_above_the_capacity_of_the_guard_is_remembered_after_a_crash(cluster):
    [key] = start_cluster(cluster, memory=64 * MIB)
    write_count = 30_000
    observer = cluster.connect_to_node(OBSERVER)
    with cluster.open_socket(RECEIVER) as connection, connection.makefile("rb") as reader:
        # The incomplete command shows that the client has not finished its pipeline.
        connection.sendall(b"SET %s value\r\n" % key + b"".join(
            b"SET {%s}%d value\r\n" % (key, index) for index in range(write_count)) + b"SET")
        assert reader.read(len(OK) * write_count) == OK * write_count
        assert observer.delete(key) == 1
        cluster.kill_processes(RECEIVER)
    assert execute_once(cluster, b"SET", key, b"value") == REFUSAL
