"""What a test does if this machine cannot run it."""

import os

import pytest


def report_missing_prerequisite(reason):
    """Skips the test, or fails it in CI, which must run every test."""
    (pytest.fail if os.environ.get("CI") else pytest.skip)(reason)
