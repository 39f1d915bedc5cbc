"""The timeout of an asynchronous read includes its wait for a thread of the executor."""

import asyncio
import concurrent.futures
import threading

from harness.programs import TIMEOUT_SECONDS

import slotkv


def test_reads_time_out_while_no_thread_is_free(shared_cluster):
    is_finished = threading.Event()

    async def run_reads():
        loop = asyncio.get_running_loop()
        loop.set_default_executor(concurrent.futures.ThreadPoolExecutor(1))
        loop.run_in_executor(None, is_finished.wait)
        client = slotkv.AsyncClient(shared_cluster.seed, password="", timeout=0.5)
        reads = [client.take_cut(), client.open_table("items"), client.list_tables(),
                 anext(client.scan()), client.get_with_expiry("key")]
        try:
            results = asyncio.gather(*reads, return_exceptions=True)
            return await asyncio.wait_for(results, TIMEOUT_SECONDS)
        finally:
            is_finished.set()
            await client.close()

    *results, result_with_connection = asyncio.run(run_reads())
    assert {type(result) for result in results} == {slotkv.RequestTimeoutError}
    # Only this call connects before it waits, which can exceed the timeout on a busy machine.
    assert isinstance(result_with_connection, (slotkv.RequestTimeoutError, slotkv.ConnectError))
