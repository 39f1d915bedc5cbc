"""Resolves the futures of native calls on their event loops."""

import asyncio
import os
import time
from typing import Any

from slotkv import _native


class Dispatcher:
    """Serves all clients on one event loop. Only that loop's thread may use it."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._queue = _native.CompletionQueue()
        self._finished_entries: list[tuple[Any, _native.Call, _native.Connection]] = []
        self._pending_count = 0
        self._spin_end_time = 0.0
        self._is_spinning = False
        loop.add_reader(self._queue.fileno(), self._resolve_futures)

    def submit_call(
        self,
        call: _native.Call,
        connection: _native.Connection,
        timeout: float | None,
        spin_duration: float,
    ) -> "asyncio.Future[None]":
        future = self._loop.create_future()
        call.submit(connection, timeout, self._queue, future)
        self._pending_count += 1
        self._spin_end_time = time.monotonic() + spin_duration
        if not self._is_spinning:
            self._prevent_sleep()
        return future

    def discard_finished_calls(self) -> bool:
        """For any one thread, once the loop is closed. Returns whether no call is left."""
        self._queue.drain(self._finished_entries)
        self._pending_count -= len(self._finished_entries)
        self._finished_entries.clear()
        return self._pending_count == 0

    def _prevent_sleep(self) -> None:
        """Keeps a callback ready while a reply is due soon, so that the loop polls.

        Other tasks run as usual. Waking a sleeping thread takes longer than a small call.
        """
        self._is_spinning = self._pending_count > 0 and time.monotonic() < self._spin_end_time
        if self._is_spinning:
            os.sched_yield()  # The thread that receives the reply may need this CPU.
            self._loop.call_soon(self._prevent_sleep)

    def _resolve_futures(self) -> None:
        entries = self._finished_entries
        try:
            self._queue.drain(entries)
            for future, _, _ in entries:
                if not future.done():
                    future.set_result(None)
            self._pending_count -= len(entries)
            entries.clear()
        except BaseException:
            # A signal handler has raised it, and the loop may run again.
            self._loop.call_soon(self._resolve_futures)
            raise


# By fork count: a child shares the event descriptors of its parent's dispatchers.
_dispatchers: dict[int, dict[asyncio.AbstractEventLoop, Dispatcher]] = {}


def get_dispatcher() -> Dispatcher:
    """Returns the dispatcher of the running loop."""
    loop = asyncio.get_running_loop()
    dispatchers = _dispatchers.setdefault(_native.get_fork_count(), {})
    if loop not in dispatchers:
        for other_loop in list(dispatchers):
            # Removing it first keeps other threads away from it.
            dispatcher = dispatchers.pop(other_loop, None) if other_loop.is_closed() else None
            if dispatcher is not None and not dispatcher.discard_finished_calls():
                dispatchers[other_loop] = dispatcher
        dispatchers[loop] = Dispatcher(loop)
    return dispatchers[loop]
