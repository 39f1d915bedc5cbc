"""A PyTorch module whose weights are the rows of a table. See docs/training.md."""

import collections
import concurrent.futures
import dataclasses
import functools
import os
import sys
import threading
import weakref
from collections.abc import Callable
from typing import Any, Literal

import numpy as np
import torch
from numpy.typing import NDArray
from torch.fx.experimental import proxy_tensor
from torch.utils._python_dispatch import _get_current_dispatch_mode_stack

from slotkv import _native
from slotkv._arrays import convert_ids
from slotkv._dtypes import convert_to_float32
from slotkv._requests import Result
from slotkv.errors import UnknownOutcomeError
from slotkv.table import Table

_MAX_PREFETCH_COUNT = 16
_MAX_THREAD_COUNT = 32
_GRADIENT_ERRORS = (ValueError, ArithmeticError)


@functools.cache
def _get_executor(fork_count: int) -> concurrent.futures.ThreadPoolExecutor:
    """A forked child has none of its parent's threads, and another `fork_count`."""
    return concurrent.futures.ThreadPoolExecutor(_MAX_THREAD_COUNT, "slotkv-torch")


def _submit(function: Callable[[], Result]) -> "concurrent.futures.Future[Result]":
    """Runs `function` in the background, or at once if the main thread has returned."""
    try:
        return _get_executor(_native.get_fork_count()).submit(function)
    except RuntimeError as error:
        if "shutdown" not in str(error):  # After any other error, `function` may be queued.
            raise
    future: concurrent.futures.Future[Result] = concurrent.futures.Future()
    try:
        future.set_result(function())
    except Exception as error:
        future.set_exception(error)
    return future


@dataclasses.dataclass
class _Lookup:
    ids: NDArray[np.int64]  # Distinct.
    indexes: NDArray[np.int64]  # Into `ids`, for each element of the input.
    rows: NDArray[Any]


@dataclasses.dataclass(eq=False)
class _Prefetch:
    key: tuple[Table, int]  # With the fork count: a child cannot wait for its parent's thread.
    input_ids: NDArray[np.int64]
    is_stale: NDArray[np.bool_]  # For each of `input_ids`: an update has ended since the start.
    lookup: "concurrent.futures.Future[_Lookup]" = dataclasses.field(init=False)


# Guards the next collection, and each module's queue of prefetches.
_LOCK = threading.Lock()
_PREFETCHES: "weakref.WeakSet[_Prefetch]" = weakref.WeakSet()
os.register_at_fork(before=_LOCK.acquire, after_in_parent=_LOCK.release,
                    after_in_child=_LOCK.release)


def _queue_callback(function: Callable[..., None], *arguments: Any) -> None:
    """Runs `function` at the end of this thread's backward pass, after all earlier callbacks."""
    torch.autograd.Variable._execution_engine.queue_callback(lambda: function(*arguments))


def _is_in_backward_pass() -> bool:
    if hasattr(torch._C, "_current_graph_task_id"):  # PyTorch 1.13 lacks it.
        return bool(torch._C._current_graph_task_id() != -1)
    try:
        _queue_callback(lambda: None)
    except RuntimeError:
        return False
    return True


def _await_step(future: "concurrent.futures.Future[None]") -> None:
    if (error := future.exception()) is not None:
        # A trainer that skips invalid gradients must still learn of a failed request.
        rank = (not isinstance(error, UnknownOutcomeError)) + isinstance(error, _GRADIENT_ERRORS)
        _queue_callback(_raise_error, error, rank)


def _raise_error(error: BaseException, rank: int) -> None:
    """The errors of a lower `rank` come first."""
    if rank == 0:
        raise error
    _queue_callback(_raise_error, error, rank - 1)


def _queue_step(step: Callable[[], None]) -> None:
    """At the end of this thread's backward pass, all steps start, all end, and then one raises."""
    compiler = sys.modules.get("torch._dynamo.compiled_autograd")
    if getattr(compiler, "in_compiled_autograd_region", False):
        raise RuntimeError("EmbeddingBag does not support compiled autograd, which would skip its "
                           "steps")
    _queue_callback(lambda: _queue_callback(_await_step, _submit(step)))


def _apply_step(
    table: Table, ids: NDArray[np.int64], gradients: NDArray[Any], learning_rate: float
) -> None:
    try:
        table.apply_gradients(ids, gradients, learning_rate)
    finally:
        # A prefetch that is not registered yet starts its read after this update.
        with _LOCK:
            for prefetch in _PREFETCHES:
                if prefetch.key[0].version == table.version:
                    prefetch.is_stale |= np.isin(prefetch.input_ids, ids)


def _is_proxy_tracing() -> bool:
    if hasattr(proxy_tensor, "get_proxy_mode"):  # Only it sees a mode that precedes the dispatch.
        return proxy_tensor.get_proxy_mode() is not None
    return any(isinstance(mode, proxy_tensor.ProxyTorchDispatchMode)
               for mode in _get_current_dispatch_mode_stack())


_disable_compiler = torch.compiler.disable if hasattr(torch, "compiler") else lambda method: method


def _convert_padding_id(padding_idx: int) -> int:
    return int(convert_ids(padding_idx).view(np.int64))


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

    _requires_grad = True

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
        if padding_idx is not None:
            _convert_padding_id(padding_idx)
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

    @_disable_compiler
    def prefetch(self, input: torch.Tensor) -> None:
        """Starts to read the rows for a later call with an equal `input`. Any thread may call it.

        That call reads again the rows that this process's modules have updated meanwhile. Only the
        last 16 unused prefetches are kept.
        """
        input_ids = _copy_ids(input)
        fork_count = _native.get_fork_count()
        prefetch = _Prefetch((self.table, fork_count), input_ids, np.zeros(input_ids.shape, bool))
        with _LOCK:
            _PREFETCHES.add(prefetch)
        prefetch.lookup = _submit(functools.partial(_fetch_rows, self.table, input_ids))
        with _LOCK:
            self._prefetches.append(prefetch)
            if len(self._prefetches) > _MAX_PREFETCH_COUNT:
                self._prefetches.popleft().lookup.cancel()

    @_disable_compiler  # TorchDynamo would trace the client's NumPy code, and fails in it.
    def forward(
        self,
        input: torch.Tensor,
        offsets: "torch.Tensor | None" = None,
        per_sample_weights: "torch.Tensor | None" = None,
    ) -> torch.Tensor:
        if torch.jit.is_tracing() or _is_proxy_tracing():
            raise RuntimeError("EmbeddingBag cannot be traced: the trace would return the rows of "
                               "the example for every input")
        if _is_in_backward_pass():
            raise RuntimeError(
                "EmbeddingBag was called during backward(), as by activation checkpointing, and "
                "its rows may have changed since the forward pass; call it outside checkpoint(), "
                "and pass its result in"
            )
        lookup = self._look_up(_copy_ids(input))
        rows = lookup.rows if lookup.rows.dtype == np.float32 else convert_to_float32(lookup.rows)
        weight = torch.from_numpy(rows).to(input.device)
        padding_index = None
        if self.padding_idx is not None:
            padding_id = _convert_padding_id(self.padding_idx)
            if padding_id in lookup.ids:
                padding_index = int(np.searchsorted(lookup.ids, padding_id))
        if self.learning_rate is not None and self._requires_grad and torch.is_grad_enabled():
            weight.requires_grad_().register_hook(
                functools.partial(self._queue_update, self.table, lookup.ids, padding_index)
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
        with _LOCK:
            prefetch = next((prefetch for prefetch in self._prefetches if prefetch.key == key
                             and np.array_equal(prefetch.input_ids, input_ids)), None)
            if prefetch is not None:
                self._prefetches.remove(prefetch)
                _PREFETCHES.remove(prefetch)
        if prefetch is None:
            return _fetch_rows(self.table, input_ids)
        lookup = prefetch.lookup.result()
        stale_indexes = np.unique(lookup.indexes[prefetch.is_stale])
        if len(stale_indexes):
            lookup.rows[stale_indexes] = self.table.get_rows(lookup.ids[stale_indexes])[0]
        return lookup

    def _queue_update(
        self,
        table: Table,
        ids: NDArray[Any],
        padding_index: int | None,
        gradient: "torch.Tensor | None",  # None if the loss does not depend on this call.
    ) -> None:
        if gradient is None or self.learning_rate is None or not self._requires_grad:
            return
        gradients = gradient.detach().cpu().numpy()
        if padding_index is not None:
            ids, gradients = np.delete(ids, padding_index), np.delete(gradients, padding_index, 0)
        _queue_step(functools.partial(_apply_step, table, ids, gradients, self.learning_rate))


def _wrap_requires_grad(bag_class: type[EmbeddingBag]) -> None:
    """PyTorch's method visits only parameters, and calls no method or hook of a submodule.

    A dummy parameter would invalidate saved optimizer states, and DistributedDataParallel would
    await it. The wrapper uses no global, since a reload of this module rebinds those.
    """
    set_for_parameters = torch.nn.Module.requires_grad_

    @functools.wraps(set_for_parameters)
    def set_requires_grad(self: torch.nn.Module, requires_grad: bool = True) -> torch.nn.Module:
        set_for_parameters(self, requires_grad)
        for module in self.modules():
            if isinstance(module, bag_class):
                module._requires_grad = requires_grad
        return self

    setattr(torch.nn.Module, "requires_grad_", set_requires_grad)


_wrap_requires_grad(EmbeddingBag)
