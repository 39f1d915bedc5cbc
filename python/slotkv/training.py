"""Initializers and optimizers: how a table's rows start and learn. See docs/training.md."""

import dataclasses
import operator

from slotkv._requests import TimeToLive, convert_time_to_live


@dataclasses.dataclass(frozen=True)
class Uniform:
    """Each element of an absent row is uniform from -limit to limit."""

    limit: float
    seed: int = 0


@dataclasses.dataclass(frozen=True)
class Normal:
    """Each element of an absent row is normal, with a mean of 0."""

    standard_deviation: float = 1.0
    seed: int = 0


@dataclasses.dataclass(frozen=True)
class Sgd:
    """row -= learning_rate * gradient"""


@dataclasses.dataclass(frozen=True)
class Adagrad:
    """state += gradient**2; row -= learning_rate * gradient / (sqrt(state) + epsilon)"""

    epsilon: float = 1e-10
    initial_accumulator: float = 0.0


@dataclasses.dataclass(frozen=True)
class RowwiseAdagrad:
    """Adagrad with one accumulator per row: state += mean(gradient**2)"""

    epsilon: float = 1e-10
    initial_accumulator: float = 0.0


Initializer = Uniform | Normal | None
Optimizer = Sgd | Adagrad | RowwiseAdagrad | None
# The fields of slotkv::Initializer and slotkv::Optimizer, the time to live in ms, and id_bytes.
NativeOptions = tuple[tuple[int, float, int], tuple[int, float, float], int, int]

# In the order of the C++ enums.
_INITIALIZER_CLASSES: list[type] = [type(None), Uniform, Normal]
_OPTIMIZER_CLASSES: list[type] = [type(None), Sgd, Adagrad, RowwiseAdagrad]


def encode_options(
    initializer: Initializer, optimizer: Optimizer, ttl: TimeToLive, id_bytes: int
) -> NativeOptions:
    if operator.index(id_bytes) not in (8, 16):
        raise ValueError(f"id_bytes is {id_bytes}; it must be 8 or 16")
    if type(initializer) not in _INITIALIZER_CLASSES:
        raise TypeError(f"initializer must be a Uniform, a Normal or None, not {initializer!r}")
    if type(optimizer) not in _OPTIMIZER_CLASSES:
        raise TypeError(
            f"optimizer must be Sgd(), Adagrad(), RowwiseAdagrad() or None, not {optimizer!r}"
        )
    scale, seed = (0, 0) if initializer is None else dataclasses.astuple(initializer)
    if not 0 <= operator.index(seed) < 2**64:
        raise ValueError(f"seed is {seed}; it must be 0 to 2**64 - 1")
    epsilon, accumulator = 0.0, 0.0
    if isinstance(optimizer, (Adagrad, RowwiseAdagrad)):
        epsilon, accumulator = float(optimizer.epsilon), float(optimizer.initial_accumulator)
    return (
        (_INITIALIZER_CLASSES.index(type(initializer)), float(scale), operator.index(seed)),
        (_OPTIMIZER_CLASSES.index(type(optimizer)), epsilon, accumulator),
        convert_time_to_live(ttl),
        operator.index(id_bytes),
    )


def decode_initializer(options: NativeOptions) -> Initializer:
    type_index, scale, seed = options[0]
    return _INITIALIZER_CLASSES[type_index](scale, seed) if type_index else None


def decode_optimizer(options: NativeOptions) -> Optimizer:
    type_index, epsilon, accumulator = options[1]
    arguments = (epsilon, accumulator) if epsilon else ()
    optimizer: Optimizer = _OPTIMIZER_CLASSES[type_index](*arguments)
    return optimizer
