"""Owns the native connection of a client, and runs requests on it."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import dataclasses
import functools
import os
import sys
import threading
import time
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterator
from typing import Any, NoReturn, ParamSpec

from slotkv import _native
from slotkv._dispatcher import get_dispatcher
from slotkv._requests import Request, Result, check_status
from slotkv.errors import ClientClosedError, RequestError, Status, create_request_error

Path = str | os.PathLike[str]
ConnectionAndTimeout = tuple[_native.Connection, float | None]
AsyncResult = Coroutine[Any, Any, Result]
_Parameters = ParamSpec("_Parameters")
_TIMEOUT_INDEX = 4  # In the arguments of _native.Connection.


@dataclasses.dataclass(frozen=True)
class TlsOptions:
    """All files are in PEM format. A new connection uses their present contents."""

    ca_file: Path = ""
    """The CAs that issue the nodes' certificates. By default, the system's CAs."""
    certificate_file: Path = ""
    """For nodes that require a client certificate."""
    key_file: Path = ""
    """By default, the key is in certificate_file."""
    server_name: str = ""
    """The name that each node's certificate must have. By default, the host of its address."""


def _convert_timeout(timeout: float | None) -> float | None:
    """The waits of the standard library do not accept a NumPy scalar."""
    if timeout is None:
        return None
    if not timeout >= 0:
        raise ValueError(f"timeout is {timeout}; it must not be negative")
    return float(timeout)


class _ProcessState:
    """What a session has in one process. A forked child must not use its parent's."""

    def __init__(self) -> None:
        self.lock = threading.RLock()  # A signal handler may use the client.
        # The latest attempt to connect. All calls that need a connection wait for the same one.
        self.attempt: concurrent.futures.Future[_native.Connection] | None = None
        self.attempted_connection: _native.Connection | None = None
        self.connection: _native.Connection | None = None


class Session:
    """Connects at its first use in each process, and always to the same cluster.

    A pickle of it holds only the options, the cluster's ID and some nodes' addresses. The password
    None stands for $SLOTKV_PASSWORD, which is read again after unpickling.
    """

    def __init__(
        self,
        connection_arguments: tuple[Any, ...],
        spin_duration: float,
        cluster_id: bytes = b"",
        fallback_seeds: tuple[bytes, ...] = (),
    ) -> None:
        self._spin_duration = spin_duration
        self._connection_arguments = connection_arguments
        self.cluster_id = cluster_id
        self._fallback_seeds = fallback_seeds
        self._environment_password = os.environb.get(b"SLOTKV_PASSWORD", b"")
        self._is_closed = False
        self._states: dict[int, _ProcessState] = {}  # By fork count.

    def __reduce__(self) -> tuple[Any, ...]:
        return Session, (self._connection_arguments, self._spin_duration, self.cluster_id,
                         self._fallback_seeds)

    def resolve_timeout(self, timeout: float | None) -> float:
        """Returns the client's timeout in place of None."""
        converted = _convert_timeout(timeout)
        return float(self._connection_arguments[_TIMEOUT_INDEX]) if converted is None else converted

    def get_connection(self) -> _native.Connection:
        return self.wait_for_connection(None)[0]

    def wait_for_connection(self, timeout: float | None) -> ConnectionAndTimeout:
        """Returns the connection, and what is left of `timeout`."""
        state = self._get_state()
        if (connection := state.connection) is not None:
            return connection, timeout
        start_time = time.monotonic()
        timeout = _convert_timeout(timeout)
        attempt = self._join_attempt(state)
        with contextlib.suppress(concurrent.futures.TimeoutError):
            attempt.exception(None if timeout is None else min(timeout, threading.TIMEOUT_MAX))
        return self._finish_wait(attempt, timeout, start_time)

    async def wait_for_connection_async(self, timeout: float | None) -> ConnectionAndTimeout:
        state = self._get_state()
        if (connection := state.connection) is not None:
            return connection, timeout
        start_time = time.monotonic()
        timeout = _convert_timeout(timeout)
        attempt = self._join_attempt(state)
        future = asyncio.wrap_future(attempt)
        try:
            await asyncio.wait([future], timeout=timeout)
        finally:
            if not future.cancel():
                future.exception()  # Otherwise asyncio logs it as never retrieved.
        return self._finish_wait(attempt, timeout, start_time)

    def close(self) -> None:
        state = self._get_state()
        with state.lock:
            self._is_closed = True
            connection = state.attempted_connection
            state.attempt = state.attempted_connection = state.connection = None
        if connection is not None:
            connection.close()

    def execute(self, request: Request[Result], timeout: float | None) -> Result:
        try:
            connection, timeout = self.wait_for_connection(timeout)
        except RequestError as error:
            request.call.fail(error.status)
        else:
            request.call.execute(connection, timeout)
        return request.get_result()

    async def execute_async(self, request: Request[Result], timeout: float | None) -> Result:
        try:
            connection, timeout = await self.wait_for_connection_async(timeout)
        except RequestError as error:
            request.call.fail(error.status)
        else:
            dispatcher = get_dispatcher()
            await dispatcher.submit_call(request.call, connection, timeout, self._spin_duration)
        return request.get_result()

    def _get_state(self) -> _ProcessState:
        fork_count = _native.get_fork_count()
        return self._states.get(fork_count) or self._states.setdefault(fork_count, _ProcessState())

    def _check_open(self) -> None:
        if self._is_closed:
            raise ClientClosedError("The client is closed.")

    def _join_attempt(
        self, state: _ProcessState
    ) -> "concurrent.futures.Future[_native.Connection]":
        """Returns the attempt to connect, and starts one unless it is running or has succeeded."""
        with state.lock:
            self._check_open()
            attempt = state.attempt
            # An attempt that is unfinished at finalization has lost its thread.
            if attempt is None or (attempt.exception() if attempt.done() else sys.is_finalizing()):
                seeds, password, *options = self._connection_arguments
                if password is None:
                    password = self._environment_password
                options.append(self.cluster_id)
                seeds = list(dict.fromkeys([*seeds, *self._fallback_seeds]))
                connection = _native.Connection(seeds, password, *options)
                attempt = concurrent.futures.Future()
                attempt.set_running_or_notify_cancel()  # So that no waiter can cancel it.
                state.attempted_connection = connection
                self._start_attempt(connection, attempt)
                state.attempt = attempt
            return attempt

    def _start_attempt(
        self,
        connection: _native.Connection,
        attempt: "concurrent.futures.Future[_native.Connection]",
    ) -> None:
        """Connects in a new thread, or in this one if no other can run."""
        if not sys.is_finalizing():
            # Python 3.12.0 to 3.12.2 refuse a new thread once the main thread has finished.
            with contextlib.suppress(RuntimeError):
                thread = threading.Thread(target=self._connect, args=(connection, attempt))
                thread.daemon = True
                thread.start()
                return
        self._connect(connection, attempt)

    def _connect(
        self,
        connection: _native.Connection,
        attempt: "concurrent.futures.Future[_native.Connection]",
    ) -> None:
        try:
            connection.connect()
        except Exception as error:
            attempt.set_exception(error)
            return
        self.cluster_id = connection.get_cluster_id()
        self._fallback_seeds = tuple(seed.encode() for seed in connection.get_fallback_seeds())
        attempt.set_result(connection)

    def _finish_wait(
        self,
        attempt: "concurrent.futures.Future[_native.Connection]",
        timeout: float | None,
        start_time: float,
    ) -> ConnectionAndTimeout:
        state = self._get_state()
        with state.lock:
            self._check_open()
            if not attempt.done():
                raise create_request_error(Status.TIMEOUT, _native.describe_status(Status.TIMEOUT))
            connection = state.connection = attempt.result()
        if timeout is not None:
            timeout = max(0.0, timeout - (time.monotonic() - start_time))
        return connection, timeout


async def _raise_error(error: Exception) -> NoReturn:
    raise error


def defer_errors(
    method: Callable[_Parameters, AsyncResult[Result]]
) -> Callable[_Parameters, AsyncResult[Result]]:
    """Makes `method` raise its exceptions when its result is awaited, like an `async def`.

    An `async def` reads its arguments only when it is first awaited, after the caller may have
    refilled a buffer. So a method that takes buffers copies them, and then returns a coroutine.
    """

    @functools.wraps(method)
    def call_method(*args: _Parameters.args, **kwargs: _Parameters.kwargs) -> AsyncResult[Result]:
        try:
            return method(*args, **kwargs)
        except Exception as error:
            return _raise_error(error)

    return call_method


async def run_in_thread(function: Callable[[], Result], max_wait: float | None = None) -> Result:
    """Calls `function` outside the event loop. A cancellation interrupts its native calls.

    Raises RequestTimeoutError if no thread becomes free within `max_wait` seconds.
    """
    cancellation = _native.Cancellation()
    has_started = threading.Event()

    def run_function() -> Result:
        has_started.set()
        with cancellation:
            return function()

    context = contextvars.copy_context()
    future = asyncio.get_running_loop().run_in_executor(None, lambda: context.run(run_function))
    try:
        await asyncio.wait([future], timeout=max_wait)
        if not has_started.is_set():
            check_status(Status.TIMEOUT)
        return await future
    finally:
        cancellation.cancel()
        future.cancel()


async def read_in_thread(read: Callable[[float | None], Result], timeout: float) -> Result:
    """Calls `read` outside the event loop, with what the wait for a thread leaves of `timeout`."""
    deadline = time.monotonic() + timeout
    return await run_in_thread(lambda: read(max(0.0, deadline - time.monotonic())), timeout)


async def iterate_in_thread(
    iterator: Iterator[Result], session: Session, timeout: float | None
) -> AsyncGenerator[Result, None]:
    """Advances a blocking iterator, which never yields None, outside the event loop."""
    max_wait = session.resolve_timeout(timeout)
    while (element := await run_in_thread(lambda: next(iterator, None), max_wait)) is not None:
        yield element
