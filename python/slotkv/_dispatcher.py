"""Resolves the futures of native calls on their event loops."""

import asyncio
import os
import time

from slotkv import _native


class Dispatcher:
    """Serves all clients on one event loop. Only that loop's thread may use it."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._queue = _native.CompletionQueue()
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
        self._pending_count -= len(self._queue.drain())
        return self._pending_count == 0

    def _prevent_sleep(self) -> None:
        """Keeps a callback ready while a reply is due soon, so that the loop polls.

        Other tasks run as usual. Waking a sleeping thread takes longer than a small call.
        """
        self._is_spinning = self._pending_count > 0 and time.monotonic() < self._spin_end_time
        if self._is_spinning:
            self._loop.call_soon(self._prevent_sleep)

    def _resolve_futures(self) -> None:
        for future, _, _ in self._queue.drain():
            self._pending_count -= 1
            if not future.cancelled():
                future.set_result(None)


_dispatchers: dict[asyncio.AbstractEventLoop, Dispatcher] = {}
os.register_at_fork(after_in_child=_dispatchers.clear)


def get_dispatcher() -> Dispatcher:
    """Returns the dispatcher of the running loop."""
    loop = asyncio.get_running_loop()
    if loop not in _dispatchers:
        for other_loop in list(_dispatchers):
            # Removing it first keeps other threads away from it.
            dispatcher = _dispatchers.pop(other_loop, None) if other_loop.is_closed() else None
            if dispatcher is not None and not dispatcher.discard_finished_calls():
                _dispatchers[other_loop] = dispatcher
        _dispatchers[loop] = Dispatcher(loop)
    return _dispatchers[loop]
