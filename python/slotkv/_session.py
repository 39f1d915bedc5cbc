"""Owns the native connection of a client, and runs requests on it."""

import asyncio
import dataclasses
import os
import threading
import weakref
from collections.abc import AsyncIterator, Iterator
from typing import Any

from slotkv import _native
from slotkv._dispatcher import get_dispatcher
from slotkv._requests import Request, Result
from slotkv.errors import ClientClosedError

Path = str | os.PathLike[str]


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


class Session:
    """Connects at its first use in each process. A pickle of it holds only the options.

    The password None stands for $SLOTKV_PASSWORD, which is read again after unpickling.
    """

    def __init__(self, connection_arguments: tuple[Any, ...], spin_duration: float) -> None:
        self._spin_duration = spin_duration
        self._connection_arguments = connection_arguments
        self._environment_password = os.environb.get(b"SLOTKV_PASSWORD", b"")
        self._is_closed = False
        self.forget_connection()
        _sessions.add(self)

    def __reduce__(self) -> tuple[Any, ...]:
        return Session, (self._connection_arguments, self._spin_duration)

    def forget_connection(self) -> None:
        self._connection: _native.Connection | None = None
        self._connect_lock = threading.RLock()  # A signal handler may use the client.

    def get_connection(self) -> _native.Connection:
        with self._connect_lock:
            if self._connection is None and not self._is_closed:
                seeds, password, *options = self._connection_arguments
                if password is None:
                    password = self._environment_password
                self._connection = _native.Connection(seeds, password, *options)
            connection = self._connection
            if self._is_closed or connection is None:
                self._connection = None
                raise ClientClosedError("The client is closed.")
            return connection

    def close(self) -> None:
        self._is_closed = True
        connection, self._connection = self._connection, None
        if connection is not None:
            connection.close()

    def execute(self, request: Request[Result], timeout: float | None) -> Result:
        request.call.execute(self._connection or self.get_connection(), timeout)
        return request.get_result()

    async def execute_async(self, request: Request[Result], timeout: float | None) -> Result:
        connection = self._connection
        if connection is None:
            connection = await asyncio.to_thread(self.get_connection)
        await get_dispatcher().submit_call(request.call, connection, timeout, self._spin_duration)
        return request.get_result()


async def iterate_in_thread(iterator: Iterator[Result]) -> AsyncIterator[Result]:
    """Advances a blocking iterator, which never yields None, outside the event loop."""
    while (element := await asyncio.to_thread(lambda: next(iterator, None))) is not None:
        yield element


_sessions: "weakref.WeakSet[Session]" = weakref.WeakSet()


def _reset_after_fork() -> None:
    for session in _sessions:
        session.forget_connection()


os.register_at_fork(after_in_child=_reset_after_fork)
