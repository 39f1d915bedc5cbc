"""The tables of the archive whose catalog is in keys. Changing them invalidates the archive."""

import pathlib

import numpy

ARCHIVE_NAME = "tables/0.3.0"
# The names of the interrupted imports contain it.
INPUT_DIRECTORY = pathlib.Path("/tmp/table-fixture/test_write_fixture0")
IDS = numpy.arange(300, dtype="int64")
ROWS = numpy.arange(600, dtype="int16").reshape(300, 2)
LIVE_NAMES = ["live", "recreated", "l" * 128]
EMPTY_NAMES = [f"empty-{index}" for index in range(1500)]
# An earlier table of the second name is being dropped, and some of its rows are deleted.
DROPPING_NAMES = ["marked", "recreated"]
# The aliases of the last two are cut short.
IMPORTING_NAMES = ["importing", "i" * 120, "i" * 128]
RESTORING_NAME = "restoring"
