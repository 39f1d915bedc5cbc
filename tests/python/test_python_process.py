"""Timeouts, signals, cancellation, threads, forks and interpreter exit."""

import asyncio
import concurrent.futures

import numpy as np
import pytest
import slotkv
from harness.programs import finish_process

IDS = np.arange(100)
ROWS = np.arange(400, dtype=np.float32).reshape(100, 4)


def test_unknown_outcome_is_not_a_timeout(client, table, pause_nodes):
    table.put_rows(IDS, ROWS)
    with pause_nodes():
        with pytest.raises(TimeoutError) as raised:
            table.get_rows(IDS, timeout=0.01)
        assert raised.value.statuses.tolist() == [slotkv.Status.TIMEOUT] * len(IDS)
        assert not raised.value.partial_result[1].any()
        with pytest.raises(slotkv.UnknownOutcomeError) as raised:
            table.put_rows(IDS, ROWS, timeout=0.01)
        assert not isinstance(raised.value, TimeoutError)
    assert np.array_equal(table.get_rows(IDS)[0], ROWS)


def test_close_ends_calls_of_other_threads(client, table, pause_nodes):
    with pause_nodes(), concurrent.futures.ThreadPoolExecutor() as executor:
        calls = [executor.submit(table.get_rows, IDS), executor.submit(client.get, "key")]
        # It returns only because the waiting threads have released the GIL.
        assert not concurrent.futures.wait(calls, timeout=0.1).done
        client.close()
        assert all(isinstance(call.exception(), slotkv.ClientClosedError) for call in calls)


def test_cancelled_get_leaves_output_alone(shared_cluster, table, pause_nodes):
    table.put_rows(IDS, ROWS)

    async def cancel_get():
        async with slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120) as client:
            async_table = await client.open_table(table.name)
            out = np.zeros_like(ROWS)
            with pause_nodes(), pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(async_table.get_rows(IDS, out=out), 0.01)
            assert np.array_equal((await async_table.get_rows(IDS))[0], ROWS)
            assert not out.any()

    asyncio.run(cancel_get())


def test_interrupt_ends_call_and_client_works_afterwards(start_script, pause_nodes):
    process = start_script("""
        import signal, sys
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        client = slotkv.Client(seed, timeout=3600)
        table = client.create_table("interrupted", "f4", 1)
        print(flush=True)
        input()
        for call in (lambda: table.get_rows([1]), lambda: client.put("key", "value"),
                     client.list_tables, lambda: slotkv.Client(seed, timeout=3600)):
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.02)
                call()
            except KeyboardInterrupt:
                continue
            sys.exit("not interrupted")
        print(flush=True)
        assert not table.get_rows([1])[1]
    """)
    process.stdout.readline()
    with pause_nodes():
        process.stdin.write(b"\n")
        process.stdin.flush()
        process.stdout.readline()
    assert finish_process(process).stderr == ""


def test_interrupt_ends_call_of_many_batches(start_script):
    process = start_script("""
        import numpy as np, signal
        table = slotkv.Client(seed).create_table("batches", "u1", 1)
        ids = np.zeros(50_000_000, np.int64)  # Thousands of durable batches, of one key each.
        ids[-1] = 1
        rows = np.zeros((len(ids), 1), "u1")
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            table.put_rows(ids, rows)
        except KeyboardInterrupt:
            print("written:", table.get_rows(1)[1])
    """)
    assert finish_process(process).stdout == b"written: False\n"


def test_threads_and_event_loops_share_a_client(shared_cluster, table):
    async_client = slotkv.AsyncClient(shared_cluster.seed, password="", io_thread_count=2)

    async def write_and_read(ids):
        async_table = await async_client.open_table(table.name)
        for step in range(10):
            table.put_rows(ids, ROWS + step)
            assert np.array_equal((await async_table.get_rows(ids))[0], ROWS + step)

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(asyncio.run, (write_and_read(IDS + 100 * index) for index in range(4))))


def test_forked_children_and_busy_parent_get_their_own_replies(start_script):
    process = start_script("""
        import asyncio, os, sys, threading
        client, async_client = slotkv.Client(seed), slotkv.AsyncClient(seed)
        table = client.create_table("forked", "i8", 1)
        table.put_rows(range(100), [[index] for index in range(100)])
        client.put("forked", "value")

        def check_reads():
            assert table.get_rows(range(100))[0].ravel().tolist() == list(range(100))
            assert asyncio.run(async_client.get("forked")) == b"value"

        def read_until_done():
            while not is_done:
                check_reads()

        check_reads()
        is_done = False
        thread = threading.Thread(target=read_until_done)
        thread.start()
        for index in range(10):
            if os.fork() == 0:
                if index % 2:
                    check_reads()
                client.close()
                os._exit(0) if index < 8 else sys.exit(0)
            assert os.wait()[1] == 0
        is_done = True
        thread.join()
        check_reads()
    """)
    assert "Error" not in finish_process(process).stderr


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_pool_workers_receive_table(start_script, start_method):
    process = start_script(f"""
        import multiprocessing
        table = slotkv.Client(seed).create_table("pooled", "i8", 1)
        table.put_rows([1, 2], [[10], [20]])
        with multiprocessing.get_context("{start_method}").Pool(2) as pool:
            assert [rows[0] for rows, _ in pool.map(table.get_rows, [1, 2])] == [10, 20]
    """)
    assert finish_process(process).stderr == ""


def test_interpreter_exits_with_calls_in_flight(start_script):
    process = start_script("""
        import asyncio, threading
        table = slotkv.Client(seed).create_table("exiting", "f4", 128)
        has_read = threading.Event()

        def read_forever():
            while True:
                table.get_rows(range(10))
                has_read.set()

        async def abandon_calls():
            asyncio.get_running_loop().slow_callback_duration = float("inf")  # -X dev logs them.
            async_table = await slotkv.AsyncClient(seed).open_table("exiting")
            tasks = [asyncio.create_task(async_table.get_rows(range(20000))) for _ in range(10)]
            await asyncio.sleep(0)
            assert not any(task.done() for task in tasks)

        for _ in range(4):
            threading.Thread(target=read_forever, daemon=True).start()
        has_read.wait()
        asyncio.run(abandon_calls())
    """)
    assert finish_process(process).stderr == ""


def test_calls_continue_through_failover(cluster):
    cluster.create()
    with slotkv.Client(cluster.seed, password="", timeout=120) as client:
        table = client.create_table("rows", np.float32, 4)
        table.put_rows(IDS, ROWS)
        cluster.kill_processes(0)
        assert np.array_equal(table.get_rows(IDS)[0], ROWS)
        table.put_rows(IDS, -ROWS)
        assert np.array_equal(table.get_rows(IDS)[0], -ROWS)
