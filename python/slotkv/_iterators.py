"""Iterators that do not mistake a failure for their end.

A generator that has raised an exception is exhausted, so a caller who continues after a timeout
would take a partial scan for a complete one.
"""

from collections.abc import AsyncGenerator, AsyncIterator, Generator, Iterator
from typing import TypeVar

Element = TypeVar("Element")

_FAILURE_MESSAGE = ("an earlier exception has ended this iterator before its last element; "
                    "create a new iterator")


class CheckedIterator(Iterator[Element]):
    """Raises RuntimeError in place of StopIteration once `generator` has raised an exception."""

    def __init__(self, generator: Generator[Element, None, None]) -> None:
        self._generator = generator
        self._has_failed = False

    def __next__(self) -> Element:
        try:
            return next(self._generator)
        except StopIteration:
            if self._has_failed:
                raise RuntimeError(_FAILURE_MESSAGE) from None
            raise
        except BaseException:
            self._has_failed = True
            raise

    def close(self) -> None:
        self._generator.close()


class CheckedAsyncIterator(AsyncIterator[Element]):
    """Like CheckedIterator. A cancellation counts as an exception."""

    def __init__(self, generator: AsyncGenerator[Element, None]) -> None:
        self._generator = generator
        self._has_failed = False

    async def __anext__(self) -> Element:
        try:
            return await anext(self._generator)
        except StopAsyncIteration:
            if self._has_failed:
                raise RuntimeError(_FAILURE_MESSAGE) from None
            raise
        except BaseException:
            self._has_failed = True
            raise

    async def aclose(self) -> None:
        await self._generator.aclose()
