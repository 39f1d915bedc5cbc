"""The asyncio client."""

from collections.abc import AsyncIterator, Callable, Iterable
from functools import partial
from typing import Any

from numpy.typing import ArrayLike, DTypeLike

from slotkv import _requests, changes
from slotkv._arrays import Ids
from slotkv._client_base import ClientBase, ValueAndExpiry, VersionState, copy_names
from slotkv._import import Import
from slotkv._iterators import CheckedAsyncIterator
from slotkv._requests import Bytes, Omitted, Pairs, Result, TimeToLive
from slotkv._session import (
    AsyncResult, defer_errors, iterate_in_thread, read_in_thread, run_in_thread
)
from slotkv.table import AsyncTable, RowsAndMask, prepare_get_rows, prepare_put_rows, prepare_update
from slotkv.training import Initializer, Optimizer, encode_options


class AsyncClient(ClientBase):
    """Has the options of Client, and its methods as coroutines. Any event loops may share it.

    It connects in `async with`, or else at its first call. A cancelled write may still take effect,
    and so may a cancelled catalog command that has been sent.
    """

    _should_connect_at_once = False

    async def __aenter__(self) -> "AsyncClient":
        await self._session.wait_for_connection_async(None)
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._session.close()

    @defer_errors
    def get(self, key: Bytes, *, timeout: float | None = None) -> AsyncResult[bytes | None]:
        return self._session.execute_async(_requests.prepare_get(key), timeout)

    @defer_errors
    def get_many(
        self, keys: Iterable[Bytes], *, timeout: float | None = None
    ) -> AsyncResult[list[bytes | None]]:
        return self._session.execute_async(_requests.prepare_get_many(keys), timeout)

    @defer_errors
    def get_with_expiry(
        self, key: Bytes, *, timeout: float | None = None
    ) -> AsyncResult[ValueAndExpiry]:
        read_value = partial(self._get_with_expiry, _requests.copy_bytes(key))

        async def connect_and_read() -> ValueAndExpiry:
            _, remaining = await self._session.wait_for_connection_async(timeout)
            return await read_in_thread(read_value, self._session.resolve_timeout(remaining))

        return connect_and_read()

    @defer_errors
    def put(
        self,
        key: Bytes,
        value: Bytes,
        *,
        ttl: TimeToLive = None,
        keep_ttl: bool = False,
        if_absent: bool = False,
        if_present: bool = False,
        if_equal: Bytes | Omitted = Omitted.OMITTED,
        timeout: float | None = None,
    ) -> AsyncResult[bool]:
        request = _requests.prepare_put(key, value, ttl, keep_ttl, if_absent, if_present, if_equal)
        return self._session.execute_async(request, timeout)

    @defer_errors
    def put_many(
        self,
        items: Pairs,
        *,
        ttl: TimeToLive = None,
        keep_ttl: bool = False,
        if_absent: bool = False,
        if_present: bool = False,
        if_equal: Iterable[Bytes] | None = None,
        timeout: float | None = None,
    ) -> AsyncResult[list[bool] | None]:
        request = _requests.prepare_put_many(items, ttl, keep_ttl, if_absent, if_present, if_equal)
        return self._session.execute_async(request, timeout)

    @defer_errors
    def delete(
        self,
        key: Bytes,
        *,
        if_equal: Bytes | Omitted = Omitted.OMITTED,
        timeout: float | None = None,
    ) -> AsyncResult[bool]:
        return self._session.execute_async(_requests.prepare_delete(key, if_equal), timeout)

    @defer_errors
    def delete_many(
        self,
        keys: Iterable[Bytes],
        *,
        if_equal: Iterable[Bytes] | None = None,
        timeout: float | None = None,
    ) -> AsyncResult[list[bool] | None]:
        request = _requests.prepare_delete_many(keys, if_equal)
        return self._session.execute_async(request, timeout)

    def scan(
        self, prefix: Bytes = b"", *, timeout: float | None = None
    ) -> AsyncIterator[tuple[bytes, bytes]]:
        pages = self._scan_pages(_requests.copy_bytes(prefix), True, timeout)
        async_pages = iterate_in_thread(pages, self._session, timeout)
        return CheckedAsyncIterator(entry async for entries in async_pages for entry in entries)

    def scan_keys(
        self, prefix: Bytes = b"", *, timeout: float | None = None
    ) -> AsyncIterator[bytes]:
        pages = self._scan_pages(_requests.copy_bytes(prefix), False, timeout)
        async_pages = iterate_in_thread(pages, self._session, timeout)
        return CheckedAsyncIterator(key async for entries in async_pages for key, _ in entries)

    async def take_cut(self, *, timeout: float | None = None) -> bytes:
        take_cut = partial(changes.take_cut, self._session)
        return await read_in_thread(take_cut, self._session.resolve_timeout(timeout))

    async def _run_query(self, query: Callable[[], Result]) -> Result:
        return await run_in_thread(query, self._session.resolve_timeout(None))

    @defer_errors
    def get_rows(
        self, requests: Iterable[tuple[AsyncTable, Ids]], timeout: float | None = None
    ) -> AsyncResult[list[RowsAndMask]]:
        return self._session.execute_async(prepare_get_rows(AsyncTable, requests), timeout)

    @defer_errors
    def put_rows(
        self,
        requests: Iterable[tuple[AsyncTable, Ids, ArrayLike]],
        timeout: float | None = None,
        *,
        ttl: TimeToLive = None,
    ) -> AsyncResult[None]:
        return self._session.execute_async(prepare_put_rows(AsyncTable, requests, ttl), timeout)

    @defer_errors
    def add_rows(
        self,
        requests: Iterable[tuple[AsyncTable, Ids, ArrayLike]],
        timeout: float | None = None,
    ) -> AsyncResult[None]:
        request = prepare_update(AsyncTable, requests, None)
        return self._session.execute_async(request, timeout)

    @defer_errors
    def apply_gradients(
        self,
        requests: Iterable[tuple[AsyncTable, Ids, ArrayLike]],
        timeout: float | None = None,
        *,
        learning_rate: float,
    ) -> AsyncResult[None]:
        request = prepare_update(AsyncTable, requests, float(learning_rate))
        return self._session.execute_async(request, timeout)

    @defer_errors
    def create_table(
        self,
        name: str,
        dtype: DTypeLike,
        dimension: int,
        *,
        initializer: Initializer = None,
        optimizer: Optimizer = None,
        ttl: TimeToLive = None,
        id_bytes: int = 8,
    ) -> AsyncResult[AsyncTable]:
        options = encode_options(initializer, optimizer, ttl, id_bytes)
        return run_in_thread(
            lambda: self._create_table(AsyncTable, name, dtype, dimension, options)
        )

    async def open_table(
        self, name: str, dtype: DTypeLike = None, dimension: int | None = None
    ) -> AsyncTable:
        return await self._run_query(lambda: self._open_table(AsyncTable, name, dtype, dimension))

    async def list_tables(self) -> list[AsyncTable]:
        return await self._run_query(lambda: self._list_tables(AsyncTable))

    async def drop_table(self, name: str | AsyncTable) -> None:
        await run_in_thread(lambda: self._drop_table(name))

    @defer_errors
    def create_version(
        self,
        name: str,
        dtype: DTypeLike,
        dimension: int,
        *,
        initializer: Initializer = None,
        optimizer: Optimizer = None,
        ttl: TimeToLive = None,
        id_bytes: int = 8,
    ) -> AsyncResult[AsyncTable]:
        options = encode_options(initializer, optimizer, ttl, id_bytes)
        return run_in_thread(
            lambda: self._create_version(AsyncTable, name, dtype, dimension, options)
        )

    @defer_errors
    def publish(
        self, versions: Iterable[AsyncTable], *, expected: Iterable[AsyncTable] | None = None
    ) -> AsyncResult[None]:
        version_list = list(versions)
        expected_list = None if expected is None else list(expected)
        return run_in_thread(lambda: self._publish(version_list, expected_list))

    @defer_errors
    def open_tables(self, names: Iterable[str]) -> AsyncResult[list[AsyncTable]]:
        name_list = copy_names(names)
        return self._run_query(lambda: self._open_tables(AsyncTable, name_list))

    async def list_versions(self, name: str) -> list[tuple[AsyncTable, VersionState]]:
        return await self._run_query(lambda: self._list_versions(AsyncTable, name))

    async def drop_version(self, version: AsyncTable) -> None:
        await run_in_thread(lambda: self._drop_version(version))

    async def warm_version(self, version: AsyncTable, *, max_rate: float | None = None) -> int:
        return await run_in_thread(lambda: self._warm_version(version, max_rate))

    @defer_errors
    def import_batches(
        self, name: str, batches: Iterable[Any], **options: Any
    ) -> AsyncResult[AsyncTable]:
        """Iterates over `batches` in another thread, which stops if the call is cancelled.

        A list is copied, but not its arrays, which must not change until the call has ended.
        """
        job = Import(name, list(batches) if isinstance(batches, list) else batches, **options)

        async def run_job() -> AsyncTable:
            try:
                info = await run_in_thread(lambda: job.run(self._session))
                return self._create_handle(AsyncTable, info)
            finally:
                job.cancel()

        return run_job()
