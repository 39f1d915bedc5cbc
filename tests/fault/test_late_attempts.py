"""An attempt of a RESP write arrives after a later attempt has been answered."""

import concurrent.futures
import contextlib
import itertools
import socket
import time

import pytest

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import MIB, wait_until
from harness.wire import encode_command
from network import CLIENTS, run_nft
from test_resp_resend import (LEADER, OBSERVER, RECEIVER, REFUSAL, delete_key_once_present,
                              run_commands, send_commands)

OK = b"+OK\r\n"


def start_cluster(experiment, *server_options):
    experiment.start_cluster(3, server_options, cores=2, memory="128MiB", disk="512MiB")
    return experiment.cluster, experiment.cluster.list_keys_of_leader(LEADER, 1)[0]


def wait_until_disconnected(cluster, node):
    client = cluster.connect_to_node(node)
    wait_until(lambda: client.info()["connected_clients"] == 1)
    time.sleep(0.5)
    return client


def drop_fins(connection):
    run_nft(["add chain ip faults fins { type filter hook input priority 1; }",
             f"add rule ip faults fins tcp sport {connection.getsockname()[1]} "
             "tcp flags & fin == fin drop"])


@pytest.mark.parametrize("has_second_attempt", [False, True])
def test_second_attempt_is_dropped_after_the_third_was_refused(experiment, has_second_attempt):
    cluster, key = start_cluster(experiment)
    command = (b"SET", key, b"value")
    with cluster.open_socket(RECEIVER) as connection:  # It ends before the reply is read.
        send_commands(connection, command)
        delete_key_once_present(cluster, key)
    time.sleep(0.1)
    with experiment.pause_processes(RECEIVER):
        if has_second_attempt:
            with cluster.open_socket(RECEIVER) as connection:
                send_commands(connection, command)
                time.sleep(0.5)  # The client's timeout.
        assert run_commands(cluster, OBSERVER, command) == [REFUSAL]
    assert not wait_until_disconnected(cluster, RECEIVER).exists(key)


@pytest.mark.parametrize("other_write_count", [0, 8000])
def test_late_attempt_is_dropped_after_other_writes(partitionable_experiment, other_write_count):
    experiment = partitionable_experiment
    cluster, key = start_cluster(experiment)
    command = (b"SET", key, b"value")
    other_writes = [(b"SET", b"{%s}%d" % (key, index), b"") for index in range(other_write_count)]
    nodes, _ = experiment.get_endpoints()
    connection = cluster.open_socket(RECEIVER)
    send_commands(connection, (b"EXISTS", key))
    assert connection.recv(4) == b":0\r\n"
    start_time = time.monotonic()
    with experiment.cut_links([(nodes[RECEIVER], nodes[LEADER])]):
        send_commands(connection, command)
        time.sleep(0.5)  # The client's timeout.
        connection.close()
        assert run_commands(cluster, OBSERVER, command) == [OK]
        delete_key_once_present(cluster, key)
        assert run_commands(cluster, OBSERVER, *other_writes) == [OK] * other_write_count
        time.sleep(max(0, start_time + 1.4 - time.monotonic()))
        print(f"The link was cut for {time.monotonic() - start_time:.1f} s")
    assert not wait_until_disconnected(cluster, RECEIVER).exists(key)


@contextlib.contextmanager
def delay_forwarding(experiment, seconds):
    """Delays what RECEIVER forwards to LEADER within the context by at least `seconds`."""
    nodes, _ = experiment.get_endpoints()
    with experiment.cut_links([(nodes[RECEIVER], nodes[LEADER])]):
        end_time = time.monotonic() + seconds
        yield
        time.sleep(max(0, end_time - time.monotonic()))


@pytest.mark.parametrize("options", [[], [b"NX"]])
@pytest.mark.parametrize("has_client_left", [False, True])
def test_delayed_write_runs_only_if_its_client_is_connected(
    partitionable_experiment, has_client_left, options
):
    """An equal write overtakes it, and its node sees no FIN in either case."""
    experiment = partitionable_experiment
    cluster, key = start_cluster(experiment, "leader-balancing=off")
    command = (b"SET", key, b"value", *options)
    with cluster.open_socket(RECEIVER) as connection:
        send_commands(connection, (b"EXISTS", key))
        assert connection.recv(4) == b":0\r\n"
        drop_fins(connection)
        with delay_forwarding(experiment, 1.1):
            send_commands(connection, command)
            time.sleep(0.3)  # The client's timeout.
            if has_client_left:
                connection.close()
            assert run_commands(cluster, OBSERVER, command) == [OK]
            assert run_commands(cluster, OBSERVER, (b"DEL", key)) == [b":1\r\n"]
        if has_client_left:
            assert not wait_until_disconnected(cluster, RECEIVER).exists(key)
        else:
            with connection.makefile("rb") as reader:
                assert reader.readline() == OK


def test_equal_write_awaits_a_reply_that_the_cluster_delays(partitionable_experiment):
    experiment = partitionable_experiment
    cluster, delayed_key = start_cluster(experiment, "leader-balancing=off")
    [key] = cluster.list_keys_of_leader(OBSERVER, 1)
    command = (b"SET", key, b"value")
    with cluster.open_socket(RECEIVER) as first, cluster.open_socket(OBSERVER) as second:
        send_commands(first, (b"EXISTS", delayed_key))
        assert first.recv(4) == b":0\r\n"
        with delay_forwarding(experiment, 2):
            send_commands(first, (b"SET", delayed_key, b"value"), command)
            delete_key_once_present(cluster, key)
            send_commands(second, command)
        with first.makefile("rb") as first_reader, second.makefile("rb") as second_reader:
            assert [first_reader.readline() for _ in range(2)] == [OK, OK]
            assert second_reader.readline() == OK


@contextlib.contextmanager
def drop_output(connection, hook):
    """Drops the node's segments to `connection`. With the hook "output", its kernel knows that."""
    run_nft([f"add chain ip faults replies {{ type filter hook {hook} priority 1; }}",
             f"add rule ip faults replies tcp dport {connection.getsockname()[1]} drop"])
    yield
    run_nft(["flush chain ip faults replies"])


@pytest.mark.parametrize("hook", [None, "input", "output"])
def test_resend_is_refused_if_a_proxy_reads_the_reply_after_an_outage(
    partitionable_experiment, hook
):
    """Its client has timed out, but the node gets the FIN only after the acknowledgement."""
    cluster, key = start_cluster(partitionable_experiment)
    command = (b"SET", key, b"value")
    with cluster.open_socket(RECEIVER) as proxy, proxy.makefile("rb") as reader:
        with drop_output(proxy, hook) if hook else contextlib.nullcontext():
            send_commands(proxy, command)
            delete_key_once_present(cluster, key)
            time.sleep(2.5)
        assert reader.readline() == OK
    assert run_commands(cluster, OBSERVER, command) == [REFUSAL if hook else OK]


def test_reply_that_its_host_drops_does_not_prove_a_connection_open(partitionable_experiment):
    cluster, key = start_cluster(partitionable_experiment)
    command = (b"SET", key, b"value")
    with cluster.open_socket(RECEIVER) as connection, drop_output(connection, "output"):
        send_commands(connection, command)
        delete_key_once_present(cluster, key)
        assert run_commands(cluster, OBSERVER, command) == [REFUSAL]


@pytest.mark.parametrize("row_count", [20, 1000, 10000])
def test_late_pipeline_is_dropped_although_its_fin_is_queued(experiment, row_count):
    """A paused node's full receive buffer keeps the client's FIN on the client's host."""
    cluster, _ = start_cluster(experiment)
    keys = [b"row-%d" % index for index in range(row_count)]
    pipeline = [(b"SET", key, bytes(512)) for key in keys]
    with experiment.pause_processes(RECEIVER):
        with cluster.open_socket(RECEIVER) as connection, contextlib.suppress(TimeoutError):
            connection.settimeout(2)
            connection.sendall(b"".join(encode_command(*command) for command in pipeline))
            connection.recv(1)
        assert run_commands(cluster, OBSERVER, *pipeline) == [OK] * row_count
        deletes = [(b"DEL", key) for key in keys]
        assert run_commands(cluster, OBSERVER, *deletes) == [b":1\r\n"] * row_count
    assert wait_until_disconnected(cluster, RECEIVER).dbsize() == 0


def count_keys_revived_by_a_proxy(experiment, row_count, value_size):
    """The proxy sends all its input before the client's FIN, and reads every reply."""
    cluster, _ = start_cluster(experiment)
    keys = [b"row-%d" % index for index in range(row_count)]
    pipeline = [(b"SET", key, bytes(value_size)) for key in keys]

    def forward_input(proxy):
        send_commands(proxy, *pipeline)
        time.sleep(0.3)  # The client's timeout.
        proxy.shutdown(socket.SHUT_WR)

    with concurrent.futures.ThreadPoolExecutor() as pool, cluster.open_socket(RECEIVER) as proxy:
        with experiment.pause_processes(RECEIVER):
            sender = pool.submit(forward_input, proxy)
            concurrent.futures.wait([sender], timeout=2)
            assert run_commands(cluster, OBSERVER, *pipeline) == [OK] * row_count
            deletes = [(b"DEL", key) for key in keys]
            assert run_commands(cluster, OBSERVER, *deletes) == [b":1\r\n"] * row_count
        with contextlib.suppress(ConnectionError):
            while proxy.recv(MIB):
                pass
    return wait_until_disconnected(cluster, RECEIVER).dbsize()


def test_late_pipeline_is_dropped_although_a_proxy_reads_its_refusals(experiment):
    assert count_keys_revived_by_a_proxy(experiment, 1000, 1) == 0


def test_late_pipeline_is_dropped_although_a_proxy_retransmits_it_with_its_fin(
    partitionable_experiment
):
    experiment = partitionable_experiment
    cluster, key = start_cluster(experiment)
    keys = [b"{%s}%d" % (key, index) for index in range(300)]
    pipeline = [(b"SET", key, b"value") for key in keys]
    with cluster.open_socket(RECEIVER) as proxy:
        send_commands(proxy, (b"EXISTS", key))
        assert proxy.recv(4) == b":0\r\n"
        with experiment.cut_links([(CLIENTS, experiment.get_endpoints()[0][RECEIVER])]):
            send_commands(proxy, *pipeline)
            time.sleep(1)  # The client's timeout.
            proxy.shutdown(socket.SHUT_WR)
            assert run_commands(cluster, OBSERVER, *pipeline) == [OK] * len(keys)
            deletes = [(b"DEL", key) for key in keys]
            assert run_commands(cluster, OBSERVER, *deletes) == [b":1\r\n"] * len(keys)
        while proxy.recv(MIB):
            pass
    assert wait_until_disconnected(cluster, RECEIVER).dbsize() == 0


@mark_known_bug("a proxy that holds the client's FIN acknowledges the probe", strict=False)
def test_late_pipeline_is_dropped_although_a_proxy_holds_its_fin(experiment):
    revived_count = count_keys_revived_by_a_proxy(experiment, 1000, 5000)
    with expect_known_bug():
        assert revived_count == 0


def test_pipeline_runs_while_its_client_reads_no_reply(experiment):
    """Its replies fill the client's receive buffer, so the node cannot probe the client."""
    cluster, _ = start_cluster(experiment)
    keys = [b"row-%d" % index for index in range(20_000)]
    with cluster.open_socket(RECEIVER) as other_connection, socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.settimeout(other_connection.gettimeout())
        connection.connect(other_connection.getpeername())
        send_commands(connection, *[(b"SET", key, b"value") for key in keys])
        observer = cluster.connect_to_node(OBSERVER)
        wait_until(lambda: observer.exists(keys[-1]))
        assert connection.makefile("rb").read(len(OK) * len(keys)).count(OK) == len(keys)


def check_late_pipeline(cluster, pipeline, fault):
    """Sends `pipeline` during `fault` on an established connection, times out, and resends it."""
    connection = cluster.open_socket(RECEIVER)
    send_commands(connection, (b"DEL", b"other"))
    assert connection.recv(4) == b":0\r\n"
    with fault:
        with connection, contextlib.suppress(TimeoutError):
            connection.settimeout(2)
            send_commands(connection, *pipeline)
            connection.recv(1)
        assert run_commands(cluster, OBSERVER, *pipeline) == [OK] * len(pipeline)
        deletes = [(b"DEL", command[1]) for command in pipeline]
        assert run_commands(cluster, OBSERVER, *deletes) == [b":1\r\n"] * len(pipeline)
    assert wait_until_disconnected(cluster, RECEIVER).dbsize() == 0


@pytest.mark.parametrize("row_count", [1, 20])
def test_retransmitted_attempt_is_dropped(partitionable_experiment, row_count):
    """The client's kernel still retransmits the output of a socket that the client has closed."""
    experiment = partitionable_experiment
    cluster, _ = start_cluster(experiment)
    pipeline = [(b"SET", b"row-%d" % index, b"value") for index in range(row_count)]
    fault = experiment.cut_links([(CLIENTS, experiment.get_endpoints()[0][RECEIVER])])
    check_late_pipeline(cluster, pipeline, fault)


@pytest.mark.parametrize("other_write_count, options", [(0, []), (8000, []), (0, [b"NX"])])
def test_single_attempt_is_dropped_although_its_fin_is_lost(
    partitionable_experiment, other_write_count, options
):
    """The other writes make the guard forget the resend."""
    experiment = partitionable_experiment
    cluster, key = start_cluster(experiment)
    links = [(CLIENTS, experiment.get_endpoints()[0][RECEIVER])]
    command = (b"SET", key, b"value", *options)
    other_writes = [(b"DEL", b"{%s}%d" % (key, index)) for index in range(other_write_count)]
    with cluster.open_socket(RECEIVER) as connection:
        send_commands(connection, (b"DEL", b"other"))
        assert connection.recv(4) == b":0\r\n"
        drop_fins(connection)
        with experiment.cut_links(links):
            # MSG_EOR keeps the FIN out of the retransmitted segment.
            connection.sendall(encode_command(*command), socket.MSG_EOR)
            time.sleep(0.3)  # The client's timeout.
            connection.close()
            assert run_commands(cluster, OBSERVER, command, (b"DEL", key)) == [OK, b":1\r\n"]
            assert run_commands(cluster, OBSERVER, *other_writes) == [b":0\r\n"] * other_write_count
    client = cluster.connect_to_node(RECEIVER)
    wait_until(lambda: client.exists(key) or client.info()["connected_clients"] == 1)
    time.sleep(0.5)
    assert not client.exists(key)


def test_attempt_is_dropped_by_a_new_leader_after_its_resend_has_failed(partitionable_experiment):
    experiment = partitionable_experiment
    cluster, key = start_cluster(experiment, "read-mode=lease")
    command = (b"SET", key, b"mine", b"NX")
    with cluster.open_socket(RECEIVER) as connection:
        send_commands(connection, (b"SET", key, b"theirs"))
        assert connection.recv(len(OK)) == OK
        with experiment.cut_links([(CLIENTS, experiment.get_endpoints()[0][RECEIVER])]):
            send_commands(connection, command)
            time.sleep(0.5)  # The client's timeout.
            connection.close()
            replies = run_commands(cluster, OBSERVER, command)
            replies += run_commands(cluster, OBSERVER, (b"DEL", key))
            cluster.kill_processes(LEADER)
            replies += run_commands(cluster, OBSERVER, (b"DEL", b"{%s}other" % key))
            assert replies == [b"$-1\r\n", b":1\r\n", b":0\r\n"]
    assert not wait_until_disconnected(cluster, RECEIVER).exists(key)


def test_late_pipeline_of_an_established_connection_is_dropped(experiment):
    cluster, _ = start_cluster(experiment)
    pipeline = [(b"SET", key, bytes(5000)) for key in cluster.list_keys_of_leader(OBSERVER, 1000)]
    check_late_pipeline(cluster, pipeline, experiment.pause_processes(RECEIVER))


def test_long_retransmitted_pipeline_is_dropped(partitionable_experiment):
    experiment = partitionable_experiment
    cluster, _ = start_cluster(experiment)
    pipeline = [(b"SET", b"row-%d" % index, bytes(512)) for index in range(2000)]
    fault = experiment.cut_links([(CLIENTS, experiment.get_endpoints()[0][RECEIVER])])
    check_late_pipeline(cluster, pipeline, fault)


def test_late_pipeline_of_conditional_writes_is_dropped(experiment):
    cluster, _ = start_cluster(experiment)
    keys = cluster.list_keys_of_leader(OBSERVER, 1000)
    pipeline = [(b"SET", key, bytes(5000), b"NX") for key in keys]
    check_late_pipeline(cluster, pipeline, experiment.pause_processes(RECEIVER))


def test_repeated_pipeline_of_a_live_client_runs_after_a_silence(experiment):
    """Only the acknowledgement of a reply's first byte tells it from a late attempt."""
    cluster, _ = start_cluster(experiment)
    keys = [b"row-%d" % index for index in range(1000)]
    value = bytes(5000)
    deletes = [(b"DEL", key) for key in keys]
    with cluster.open_socket(RECEIVER) as connection, connection.makefile("rb") as reader:
        send_commands(connection, (b"HELLO", b"3"), (b"PING",))
        while reader.readline() != b"+PONG\r\n":
            pass
        for name, options, reply in [(b"SET", (), OK), (b"SET", (b"NX",), OK),
                                     (b"SETNX", (), b":1\r\n"), (b"GETSET", (), b"_\r\n")]:
            pipeline = [(name, key, value, *options) for key in keys]
            assert REFUSAL not in run_commands(cluster, OBSERVER, *pipeline, *deletes)
            time.sleep(1 if options or name == b"GETSET" else 0.2)
            send_commands(connection, *pipeline, *deletes)
            assert [reader.readline() for _ in range(2000)] == [reply] * 1000 + [b":1\r\n"] * 1000


def test_probed_clients_that_race_for_a_lock_all_get_a_reply(experiment):
    cluster, key = start_cluster(experiment)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(cluster.open_socket(index % 3)) for index in range(9)]
        readers = [stack.enter_context(connection.makefile("rb")) for connection in connections]
        for _ in range(10):
            time.sleep(0.15)
            assert run_commands(cluster, OBSERVER, (b"SET", key, b"1", b"NX"),
                                (b"DEL", key)) == [OK, b":1\r\n"]
            for connection in connections:
                send_commands(connection, (b"SET", key, b"1", b"NX"))
            assert sorted(reader.readline() for reader in readers) == [b"$-1\r\n"] * 8 + [OK]
            assert run_commands(cluster, OBSERVER, (b"DEL", key)) == [b":1\r\n"]


def test_full_disk_does_not_close_a_suspected_connection(experiment):
    """Its client would resend earlier writes, which the guard may have forgotten."""
    experiment.start_cluster(3, cores=1, memory="128MiB", disk="128MiB")
    cluster = experiment.cluster
    [key] = cluster.list_keys_of_leader(LEADER, 1)
    command = (b"SET", key, bytes(MIB))
    with cluster.open_socket(RECEIVER) as connection, connection.makefile("rb") as reader:
        time.sleep(0.2)
        assert run_commands(cluster, OBSERVER, command, (b"DEL", key)) == [OK, b":1\r\n"]
        for index in itertools.count():
            filler = (b"SET", b"{%s}%d" % (key, index), bytes(MIB // 4))
            if run_commands(cluster, LEADER, filler)[0].startswith(b"-DISKFULL"):
                break
        send_commands(connection, command, (b"PING",))
        assert reader.readline().startswith(b"-DISKFULL")
        assert reader.readline() == b"+PONG\r\n"


@pytest.mark.parametrize("condition, expected_reply", [(b"XX", REFUSAL), (b"NX", OK)])
def test_condition_behind_unread_replies_is_refused_if_its_key_expires(
    experiment, condition, expected_reply
):
    """An expiry could change the type of its reply, and so make the client resend the pipeline."""
    cluster, key = start_cluster(experiment)
    command = (b"SET", key, b"value", condition)
    reset = (b"SET", key, b"old", b"PX", b"9900") if condition == b"XX" else (b"DEL", key)
    assert run_commands(cluster, OBSERVER, (b"DEL", key)) == [b":0\r\n"]
    with cluster.open_socket(RECEIVER) as connection, connection.makefile("rb") as reader:
        first_byte, remainder = encode_command(*command)[:1], encode_command(*command)[1:]
        connection.sendall(encode_command(b"SET", b"{%s}earlier" % key, b"value") + first_byte)
        assert connection.recv(len(OK), socket.MSG_PEEK) == OK  # The silence begins here.
        time.sleep(0.2)
        replies = run_commands(cluster, OBSERVER, reset, command, reset)
        assert replies[1] == OK and replies[2] in (OK, b":1\r\n")
        connection.sendall(remainder + b"PI")
        assert reader.readline() == OK
        assert reader.readline() == expected_reply
        connection.sendall(b"NG\r\n")
        assert reader.readline() == b"+PONG\r\n"


def test_condition_of_a_slow_sender_is_probed_and_its_pipeline_is_remembered(experiment):
    """It looks like a new pipeline, so the node may close the connection for it."""
    cluster, key = start_cluster(experiment)
    earlier_key = b"{%s}earlier" % key
    pipeline = [(b"SET", earlier_key, b"value"), (b"SET", key, b"value", b"NX")]
    with cluster.open_socket(RECEIVER) as connection:
        send_commands(connection, pipeline[0])
        assert connection.recv(len(OK), socket.MSG_PEEK) == OK  # The silence begins here.
        time.sleep(0.2)
        assert run_commands(cluster, OBSERVER, pipeline[1], (b"DEL", key)) == [OK, b":1\r\n"]
        connection.sendall(encode_command(*pipeline[1]) + b"PI")
        wait_until(lambda: connection.recv(2 * len(OK), socket.MSG_PEEK) == 2 * OK)
    assert run_commands(cluster, OBSERVER, (b"DEL", key, earlier_key)) == [b":2\r\n"]
    assert run_commands(cluster, OBSERVER, *pipeline) == [REFUSAL] * 2
