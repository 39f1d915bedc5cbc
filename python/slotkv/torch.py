"""A PyTorch module whose weights are the rows of a table. See docs/training.md."""

import collections
import concurrent.futures
import dataclasses
import functools
from typing import Any, Literal

import numpy as np
import torch
from numpy.typing import NDArray

from slotkv import _native
from slotkv._dtypes import convert_to_float32
from slotkv.table import Table

_MAX_PREFETCH_COUNT = 16
_MAX_THREAD_COUNT = 32


@functools.cache
def _get_executor(fork_count: int) -> concurrent.futures.ThreadPoolExecutor:
    """A forked child has none of its parent's threads, and another `fork_count`."""
    return concurrent.futures.ThreadPoolExecutor(_MAX_THREAD_COUNT, "slotkv-torch")


@dataclasses.dataclass
class _Lookup:
    ids: NDArray[np.int64]  # Distinct.
    indexes: NDArray[np.int64]  # Into `ids`, for each element of the input.
    rows: NDArray[Any]


@dataclasses.dataclass(eq=False)
class _Prefetch:
    key: tuple[Table, int]  # With the fork count: a child cannot wait for its parent's thread.
    input_ids: NDArray[np.int64]
    lookup: "concurrent.futures.Future[_Lookup]"
    # Of the module's updates since the prefetch began.
    updated_ids: list[NDArray[np.int64]] = dataclasses.field(default_factory=list)


def _copy_ids(input: torch.Tensor) -> NDArray[np.int64]:
    if not isinstance(input, torch.Tensor) or input.dtype not in (torch.int32, torch.int64):
        actual = input.dtype if isinstance(input, torch.Tensor) else type(input).__name__
        raise TypeError(f"input must be a tensor of int32 or int64, not {actual}")
    return np.array(input.cpu().numpy(), np.int64)


def _fetch_rows(table: Table, input_ids: NDArray[np.int64]) -> _Lookup:
    ids, indexes = np.unique(input_ids, return_inverse=True)
    return _Lookup(ids, indexes.reshape(input_ids.shape), table.get_rows(ids)[0])


class EmbeddingBag(torch.nn.Module):
    """Like torch.nn.EmbeddingBag, with a float32 result on the device of its input.

    It has no parameters. The backward pass of each call applies one step of the table's optimizer,
    and backward() returns once that is durable. A `learning_rate` of None freezes the rows.
    """

    def __init__(
        self,
        table: Table,
        *,
        learning_rate: float | None,
        mode: Literal["sum", "mean", "max"] = "mean",
        include_last_offset: bool = False,
        padding_idx: int | None = None,
    ) -> None:
        super().__init__()
        if not isinstance(table, Table):
            raise TypeError(f"table must be a slotkv.Table, not {type(table).__name__}")
        if learning_rate is not None and table.optimizer is None:
            raise ValueError(f'table "{table.name}" has no optimizer; learning_rate must be None')
        if mode not in ("sum", "mean", "max"):
            raise ValueError(f'mode is {mode!r}; it must be "sum", "mean" or "max"')
        self.table = table
        self.learning_rate = learning_rate
        self.mode = mode
        self.include_last_offset = include_last_offset
        self.padding_idx = padding_idx
        self._prefetches: collections.deque[_Prefetch] = collections.deque()

    def __getstate__(self) -> dict[str, Any]:
        return {**self.__dict__, "_prefetches": collections.deque()}

    def extra_repr(self) -> str:
        return f"{self.table!r}, mode={self.mode!r}, learning_rate={self.learning_rate}"

    def prefetch(self, input: torch.Tensor) -> None:
        """Starts to read the rows for a later call with an equal `input`.

        That call reads again the rows that this module has updated meanwhile. Only the last 16
        unused prefetches are kept.
        """
        input_ids = _copy_ids(input)
        fork_count = _native.get_fork_count()
        lookup = _get_executor(fork_count).submit(_fetch_rows, self.table, input_ids)
        self._prefetches.append(_Prefetch((self.table, fork_count), input_ids, lookup))
        if len(self._prefetches) > _MAX_PREFETCH_COUNT:
            self._prefetches.popleft().lookup.cancel()

    def forward(
        self,
        input: torch.Tensor,
        offsets: "torch.Tensor | None" = None,
        per_sample_weights: "torch.Tensor | None" = None,
    ) -> torch.Tensor:
        lookup = self._look_up(_copy_ids(input))
        rows = lookup.rows if lookup.rows.dtype == np.float32 else convert_to_float32(lookup.rows)
        weight = torch.from_numpy(rows).to(input.device)
        padding_index = None
        if self.padding_idx is not None and self.padding_idx in lookup.ids:
            padding_index = int(np.searchsorted(lookup.ids, self.padding_idx))
        if self.learning_rate is not None and torch.is_grad_enabled():
            weight.requires_grad_().register_hook(
                functools.partial(self._start_update, self.table, lookup.ids, padding_index)
            )
        return torch.nn.functional.embedding_bag(
            torch.from_numpy(lookup.indexes).to(input.device, input.dtype),
            weight,
            offsets,
            mode=self.mode,
            per_sample_weights=per_sample_weights,
            include_last_offset=self.include_last_offset,
            padding_idx=padding_index,
        )

    def _look_up(self, input_ids: NDArray[np.int64]) -> _Lookup:
        key = (self.table, _native.get_fork_count())
        for prefetch in self._prefetches:
            if prefetch.key == key and np.array_equal(prefetch.input_ids, input_ids):
                break
        else:
            return _fetch_rows(self.table, input_ids)
        self._prefetches.remove(prefetch)
        lookup = prefetch.lookup.result()
        if prefetch.updated_ids:
            is_stale = np.isin(lookup.ids, np.concatenate(prefetch.updated_ids))
            lookup.rows[is_stale] = self.table.get_rows(lookup.ids[is_stale])[0]
        return lookup

    def _start_update(
        self, table: Table, ids: NDArray[Any], padding_index: int | None, gradient: torch.Tensor
    ) -> None:
        if self.learning_rate is None:
            return
        gradients = gradient.detach().cpu().numpy()
        if padding_index is not None:
            ids, gradients = np.delete(ids, padding_index), np.delete(gradients, padding_index, 0)
        for prefetch in self._prefetches:
            prefetch.updated_ids.append(ids)
        update = _get_executor(_native.get_fork_count()).submit(
            table.apply_gradients, ids, gradients, self.learning_rate
        )
        # The updates of all tables overlap each other and the rest of the backward pass.
        torch.autograd.Variable._execution_engine.queue_callback(update.result)
