"""The blocking client."""

from collections.abc import Iterable, Iterator
from typing import Any

from numpy.typing import ArrayLike, DTypeLike

from slotkv import _requests, changes
from slotkv._arrays import Ids
from slotkv._client_base import ClientBase, ValueAndExpiry, VersionState
from slotkv._import import Import
from slotkv._iterators import CheckedIterator
from slotkv._requests import Bytes, Omitted, Pairs, TimeToLive
from slotkv.table import RowsAndMask, Table, prepare_get_rows, prepare_put_rows, prepare_update
from slotkv.training import Initializer, Optimizer, encode_options


class Client(ClientBase):
    """A connection to a cluster. It is thread-safe, can be pickled, and works after a fork.

    A str key or value is encoded as UTF-8. Each key is linearizable; a batch is not atomic and has
    at most 65,536 keys. `timeout` is in seconds. A call releases the GIL while it waits.
    """

    _should_connect_at_once = True

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends outstanding and later calls with ClientClosedError or UnknownOutcomeError."""
        self._session.close()

    def get(self, key: Bytes, *, timeout: float | None = None) -> bytes | None:
        """Returns the value, or None if the key is absent."""
        return self._session.execute(_requests.prepare_get(key), timeout)

    def get_many(
        self, keys: Iterable[Bytes], *, timeout: float | None = None
    ) -> list[bytes | None]:
        """Returns the value of each key in order, with None for an absent key."""
        return self._session.execute(_requests.prepare_get_many(keys), timeout)

    def get_with_expiry(self, key: Bytes, *, timeout: float | None = None) -> ValueAndExpiry:
        """Returns the value or None, and the time at which it expires or None."""
        return self._get_with_expiry(key, timeout)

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
    ) -> bool:
        """Durably writes `value`. Returns False, and writes nothing, if a condition fails.

        The key expires after `ttl` seconds, at its present time if `keep_ttl`, or else never.
        """
        request = _requests.prepare_put(key, value, ttl, keep_ttl, if_absent, if_present, if_equal)
        return self._session.execute(request, timeout)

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
    ) -> list[bool] | None:
        """Writes a mapping or (key, value) pairs. Of equal keys, the last wins.

        With a condition, returns whether each key was written. `if_equal` has a value per key.
        """
        request = _requests.prepare_put_many(items, ttl, keep_ttl, if_absent, if_present, if_equal)
        return self._session.execute(request, timeout)

    def delete(
        self,
        key: Bytes,
        *,
        if_equal: Bytes | Omitted = Omitted.OMITTED,
        timeout: float | None = None,
    ) -> bool:
        """Deletes the key, whether or not it exists. Returns False only if `if_equal` fails."""
        return self._session.execute(_requests.prepare_delete(key, if_equal), timeout)

    def delete_many(
        self,
        keys: Iterable[Bytes],
        *,
        if_equal: Iterable[Bytes] | None = None,
        timeout: float | None = None,
    ) -> list[bool] | None:
        """Deletes the keys. With `if_equal`, a value per key, returns whether each was deleted."""
        request = _requests.prepare_delete_many(keys, if_equal)
        return self._session.execute(request, timeout)

    def scan(
        self, prefix: Bytes = b"", *, timeout: float | None = None
    ) -> Iterator[tuple[bytes, bytes]]:
        """Yields each key that starts with `prefix` and its value, in no order.

        A key that exists throughout is yielded once; after a failover or migration, maybe again.
        """
        pages = self._scan_pages(_requests.copy_bytes(prefix), True, timeout)
        return CheckedIterator(entry for entries in pages for entry in entries)

    def scan_keys(self, prefix: Bytes = b"", *, timeout: float | None = None) -> Iterator[bytes]:
        """Like scan(), without the values."""
        pages = self._scan_pages(_requests.copy_bytes(prefix), False, timeout)
        return CheckedIterator(key for entries in pages for key, _ in entries)

    def take_cut(self, *, timeout: float | None = None) -> bytes:
        """Returns a cursor for Table.read_changes() that is one point in time of all tables.

        No write after the cut was visible before a write up to the cut began.
        """
        return changes.take_cut(self._session, timeout)

    def get_rows(
        self, requests: Iterable[tuple[Table, Ids]], timeout: float | None = None
    ) -> list[RowsAndMask]:
        """Returns the (rows, found) of Table.get_rows() for each (table, ids), in order.

        The tables share one message per node. `timeout` is one deadline for the whole call.
        """
        return self._session.execute(prepare_get_rows(Table, requests), timeout)

    def put_rows(
        self,
        requests: Iterable[tuple[Table, Ids, ArrayLike]],
        timeout: float | None = None,
        *,
        ttl: TimeToLive = None,
    ) -> None:
        """Like get_rows(), but durably writes each (table, ids, rows). It is not atomic."""
        self._session.execute(prepare_put_rows(Table, requests, ttl), timeout)

    def add_rows(
        self, requests: Iterable[tuple[Table, Ids, ArrayLike]], timeout: float | None = None
    ) -> None:
        """Like put_rows(), but calls Table.add_rows() for each (table, ids, deltas)."""
        request = prepare_update(Table, requests, None)
        self._session.execute(request, timeout)

    def apply_gradients(
        self,
        requests: Iterable[tuple[Table, Ids, ArrayLike]],
        timeout: float | None = None,
        *,
        learning_rate: float,
    ) -> None:
        """Like put_rows(), but calls Table.apply_gradients() for each (table, ids, gradients)."""
        request = prepare_update(Table, requests, float(learning_rate))
        self._session.execute(request, timeout)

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
    ) -> Table:
        """Opens the table, and creates it if it is absent. Many processes may do so at once."""
        options = encode_options(initializer, optimizer, ttl, id_bytes)
        return self._create_table(Table, name, dtype, dimension, options)

    def open_table(self, name: str, dtype: DTypeLike = None, dimension: int | None = None) -> Table:
        """Opens an existing table, and checks `dtype` and `dimension` if they are given."""
        return self._open_table(Table, name, dtype, dimension)

    def list_tables(self) -> list[Table]:
        """Returns the tables in order of name."""
        return self._list_tables(Table)

    def drop_table(self, name: str | Table) -> None:
        """Returns once no handle works and the rows are deleted. Repeat it after a failure.

        Given a handle, it drops only that table. Given a name that has both an unfinished drop and
        a new table, it raises ConflictError.
        """
        self._drop_table(name)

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
    ) -> Table:
        """Returns a new, empty version of the table, which `name` denotes only after publish()."""
        options = encode_options(initializer, optimizer, ttl, id_bytes)
        return self._create_version(Table, name, dtype, dimension, options)

    def publish(
        self, versions: Iterable[Table], *, expected: Iterable[Table] | None = None
    ) -> None:
        """Atomically switches the names of `versions` to them. An earlier version rolls back.

        The replaced versions become read-only. Raises ConflictError if `expected` is given and is
        not what those names have published. Repeat the call after any other failure.
        """
        self._publish(versions, expected)

    def open_tables(self, names: Iterable[str]) -> list[Table]:
        """Returns the versions that `names` had published at one instant during the call."""
        return self._open_tables(Table, names)

    def list_versions(self, name: str) -> list[tuple[Table, VersionState]]:
        """Returns each version of the table with its state, oldest first."""
        return self._list_versions(Table, name)

    def drop_version(self, version: Table) -> None:
        """Returns once its rows are deleted. Raises ConflictError if it is published."""
        self._drop_version(version)

    def warm_version(self, version: Table, *, max_rate: float | None = None) -> int:
        """Caches the rows whose IDs are cached for the published version, and returns their count.

        `max_rate` is in rows per second, and is 20,000 by default.
        """
        return self._warm_version(version, max_rate)

    def import_batches(self, name: str, batches: Iterable[Any], **options: Any) -> Table:
        """Writes each (ids, rows) of `batches`, or each array of rows with row numbers as IDs.

        Like `slotkv import`, it hides a new table until the end, yields to lookups, and resumes
        when it is repeated. The `options` are new_version, first_id, job, restart, resume,
        overwrite and max_rate, and those of create_table(). See docs/bulk-data.md.
        """
        return self._create_handle(Table, Import(name, batches, **options).run(self._session))
