"""Confines an expected failure to the step that shows its bug."""

import contextlib
import re

import pytest


class KnownBugError(Exception):
    """Unlike AssertionError, the set-up of a test never raises it."""


def mark_known_bug(reason, strict=True):
    """Pass `strict=False` only if the bug depends on timing."""
    return pytest.mark.xfail(strict=strict, raises=KnownBugError, reason=reason)


@contextlib.contextmanager
def expect_known_bug(error_types=AssertionError, match=""):
    """Converts an error of `error_types` whose message has the pattern `match`."""
    try:
        yield
    except error_types as error:
        if re.search(match, str(error)):
            raise KnownBugError(error) from error
        raise
