"""Connecting late, after a fork and beside another cluster; interrupts and exit."""

import asyncio
import concurrent.futures
import os
import pickle
import shutil
import socket
import threading

import numpy as np
import pytest
import slotkv
from harness.prerequisites import report_missing_prerequisite
from harness.programs import finish_process, wait_until


def test_children_of_a_fork_without_python_hooks_get_their_own_replies(start_script):
    process = start_script("""
        import ctypes, os
        table = slotkv.Client(seed, timeout=120).create_table("forked_from_c", "i8", 1)
        table.put_rows(range(400), [[index] for index in range(400)])
        for child in range(4):
            if ctypes.PyDLL(None).fork() == 0:
                for index in range(child * 100, child * 100 + 100):
                    assert table.get_rows(index)[0] == index
                os._exit(0)
        assert [os.wait()[1] for _ in range(4)] == [0] * 4
        assert table.get_rows(7)[0] == 7
    """)
    assert finish_process(process).stderr == ""


def test_client_and_its_pickle_do_not_follow_a_replaced_cluster(cluster):
    cluster.create()
    client = slotkv.Client(cluster.seed, password="", timeout=120)
    client.put_many({f"key-{index}": "value" for index in range(100)})
    pickled_client = pickle.dumps(client)
    cluster.stop_and_check_logs()
    shutil.rmtree(cluster.directory)
    cluster.create()

    def get_failure():
        with pytest.raises(slotkv.RequestTimeoutError) as raised:
            client.get("key-1", timeout=1)
        return raised.value

    wait_until(lambda: isinstance(get_failure(), slotkv.WrongClusterError))
    with pytest.raises(slotkv.WrongClusterError):
        client.put("key", "value", timeout=1)
    with pytest.raises(slotkv.ConnectError, match="belongs to cluster"):
        pickle.loads(pickled_client).put("key", "value")
    assert list(slotkv.Client(cluster.seed, password="", timeout=120).scan()) == []


def test_seed_name_is_tried_at_its_other_addresses(shared_cluster, tmp_path):
    if os.geteuid() != 0:
        report_missing_prerequisite("a mount namespace requires root")
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("::1 nodes.test\n127.0.0.1 nodes.test\n")
    port = shared_cluster.base_port
    # The resolver prefers the IPv6 address, which accepts connections and never answers.
    with socket.create_server(("::1", port), family=socket.AF_INET6):
        shared_cluster.programs.run_command(
            "unshare", "--mount", "sh", "-c",
            f'mount --bind "$0" /etc/hosts && slotkv put key value --seed nodes.test:{port}',
            hosts_path,
        )


def test_calls_that_have_to_connect_end_by_their_timeout(shared_cluster, pause_nodes):
    client = slotkv.Client(shared_cluster.seed, password="", timeout=3600)
    table = pickle.loads(pickle.dumps(client.create_table("lazy", "float32", 4)))
    async_client = slotkv.AsyncClient(shared_cluster.seed, password="", timeout=3600)
    with pause_nodes():
        out = np.ones((2, 4), np.float32)
        with pytest.raises(slotkv.RequestTimeoutError) as raised:
            table.get_rows([1, 2], out=out, timeout=0.01)
        assert raised.value.statuses.tolist() == [slotkv.Status.TIMEOUT] * 2
        assert not out.any() and not raised.value.partial_result[1].any()
        for call in (async_client.get, async_client.get_with_expiry):
            with pytest.raises(slotkv.RequestTimeoutError):
                asyncio.run(call("key", timeout=0.01))
    assert not table.get_rows(1)[1]
    assert asyncio.run(async_client.get("absent")) is None


def test_close_ends_calls_that_wait_for_the_connection(shared_cluster, pause_nodes):
    client = slotkv.Client(shared_cluster.seed, password="", timeout=3600)
    client = pickle.loads(pickle.dumps(client))
    with pause_nodes(), concurrent.futures.ThreadPoolExecutor() as executor:
        calls = [executor.submit(client.get, "key") for _ in range(3)]
        assert not concurrent.futures.wait(calls, timeout=0.1).done
        client.close()
        assert all(isinstance(call.exception(), slotkv.ClientClosedError) for call in calls)


def test_interrupt_while_futures_are_resolved_loses_none(shared_cluster):
    class InterruptedFuture(asyncio.Future):
        remaining_interrupt_count = 1

        def set_result(self, result):
            if InterruptedFuture.remaining_interrupt_count > 0:
                InterruptedFuture.remaining_interrupt_count -= 1
                raise KeyboardInterrupt
            super().set_result(result)

    loop = asyncio.new_event_loop()
    client = slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120)
    loop.run_until_complete(client.get("absent"))
    loop.create_future = lambda: InterruptedFuture(loop=loop)
    tasks = [loop.create_task(client.get("absent")) for _ in range(100)]
    with pytest.raises(KeyboardInterrupt):
        loop.run_forever()
    assert not loop.run_until_complete(asyncio.wait(tasks, timeout=120))[1]
    loop.close()


def test_daemon_thread_that_waits_during_finalization_does_not_abort(start_script, pause_nodes):
    process = start_script("""
        import ctypes, signal, threading, time
        client = slotkv.Client(seed, timeout=3600)
        print(flush=True)
        input()
        thread = threading.Thread(target=client.get, args=["key"], daemon=True)
        thread.start()
        # The thread sleeps for 1 s, the number of SIGHUP, while the interpreter ends. The process
        # then lives for 2 s more.
        libc = ctypes.CDLL(None)
        libc.signal(int(signal.SIGHUP), libc.sleep)
        libc.__cxa_atexit(libc.sleep, ctypes.c_void_p(2), None)
        time.sleep(0.125)  # Between two of the thread's checks for signals.
        signal.pthread_kill(thread.ident, signal.SIGHUP)
    """)
    process.stdout.readline()
    with pause_nodes():
        assert finish_process(process, b"\n").stderr == ""


@pytest.mark.parametrize("call", ["table.get_rows([1])", "client.get_many(generate_keys())",
                                  "client.delete_many(generate_keys())"])
def test_daemon_thread_in_a_callee_of_the_module_does_not_crash_the_exit(start_script, call):
    process = start_script(f"""
        import ctypes, numpy, os, threading
        client = slotkv.Client(seed, timeout=120)
        table = client.create_table("exit_%d" % os.getpid(), "i8", 1)
        libc = ctypes.CDLL(None)
        is_in_callee = threading.Event()
        read_end, write_end = os.pipe()

        def wait_for_finalization(*arguments):
            del arguments  # The module then has the only reference.
            is_in_callee.set()
            os.read(read_end, 1)

        def generate_keys():
            yield type("Key", (bytes,), dict())(b"key")  # Freeing it needs a thread state.
            wait_for_finalization()

        numpy.zeros = wait_for_finalization  # It also releases the GIL.
        threading.Thread(target=lambda: {call}, daemon=True).start()
        is_in_callee.wait()
        # After the interpreter's end, the thread wakes up, and the process lives for 1 s more.
        libc.__cxa_atexit(libc.sleep, ctypes.c_void_p(1), None)
        libc.__cxa_atexit(libc.close, ctypes.c_void_p(write_end), None)
    """)
    assert finish_process(process).stderr == ""


def test_first_call_connects_during_finalization(start_script, client):
    process = start_script("""
        import pickle

        class Writer:
            def __del__(self):
                self.client.put("finalized", "value")

        writer = Writer()
        writer.client = pickle.loads(pickle.dumps(slotkv.Client(seed, timeout=120)))
    """)
    assert finish_process(process).stderr == ""
    assert client.get("finalized") == b"value"


def test_first_call_connects_in_an_atexit_handler(start_script, client):
    process = start_script("""
        import atexit, pickle, threading

        def refuse_thread(thread):
            raise RuntimeError("can't create new thread at interpreter shutdown")

        client = pickle.loads(pickle.dumps(slotkv.Client(seed, timeout=120)))
        atexit.register(client.put, "at-exit", "value")
        threading.Thread.start = refuse_thread  # Like Python 3.12.0 to 3.12.2.
    """)
    assert finish_process(process).stderr == ""
    assert client.get("at-exit") == b"value"


@pytest.mark.parametrize("timeout", [np.float32(120), np.float16(120), np.int8(120)])
def test_first_call_accepts_a_numpy_timeout(shared_cluster, client, timeout):
    async def get_value():
        async with slotkv.AsyncClient(shared_cluster.seed, password="") as async_client:
            return await pickle.loads(pickle.dumps(async_client)).get("absent", timeout=timeout)

    with pickle.loads(pickle.dumps(client)) as unconnected_client:
        assert unconnected_client.get("absent", timeout=timeout) is None
    assert asyncio.run(get_value()) is None


def test_table_of_another_cluster_is_refused(shared_cluster, cluster, client, table, tmp_path):
    cluster.create()
    rows = np.ones((1, 4), "float32")
    with slotkv.Client(cluster.seed, password="", timeout=120) as other_client:
        # Afterwards, both clusters have a table with this ID.
        shared_cluster.run_cli("dump", tmp_path / "all.dump")
        cluster.run_cli("restore", tmp_path / "all.dump")
        with pytest.raises(slotkv.TableDroppedError):
            other_client.put_rows([(table, [1], rows)])
        with pytest.raises(slotkv.TableDroppedError):
            other_client.get_rows([(table, [1])])
        assert not other_client.open_table(table.name).get_rows([1])[1].any()
    client.put_rows([(pickle.loads(pickle.dumps(table)), [1], rows)])
    assert table.get_rows([1])[1].all()


def test_get_with_expiry_times_out_while_the_executor_is_busy(shared_cluster):
    async def read_key():
        loop = asyncio.get_running_loop()
        loop.set_default_executor(concurrent.futures.ThreadPoolExecutor(1))
        async with slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120) as client:
            assert await client.get_with_expiry("absent", timeout=120) == (None, None)
            release_event = threading.Event()
            blocker = loop.run_in_executor(None, release_event.wait, 30)
            with pytest.raises(slotkv.RequestTimeoutError):
                await client.get_with_expiry("absent", timeout=0.05)
            release_event.set()
            assert await blocker

    asyncio.run(read_key())
