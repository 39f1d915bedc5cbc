"""The checks of step_log.py accept true cuts, and reject planted anomalies."""

import numpy
import pytest

from step_log import StepLog, check_common_instant, locate_counts, locate_window


def record_steps(steps):
    log = StepLog()
    for row_ids in steps:
        with log.record_step(row_ids):
            pass
    return log


@pytest.mark.parametrize("counts", [[0, 0, 0], [0, 1, 0], [1, 1, 0], [1, 1, 1], [1, 2, 1]])
def test_prefix_of_the_updates_is_accepted(counts):
    locate_counts(record_steps([[0, 1], [1, 2]]), numpy.array(counts))


@pytest.mark.parametrize("counts", [[0, 1, 1], [2, 1, 0], [1, 2, 2], [0, 0, 1]],
                         ids=["lost", "duplicated", "never_sent", "reordered"])
def test_wrong_update_is_rejected(counts):
    with pytest.raises(AssertionError):
        locate_counts(record_steps([[0, 1], [1, 2]]), numpy.array(counts))


@pytest.mark.parametrize("row_ids", [[], [0], [0, 1, 2], [2, 3, 4], [3, 4]])
def test_window_is_accepted(row_ids):
    locate_window(record_steps([()] * 10), row_ids, window_size=2)


@pytest.mark.parametrize("row_ids", [[2, 4], [4], [0, 3, 4], [3, 4, 4], [4, 5]],
                         ids=["gap", "lost", "resurrected", "repeated", "never_sent"])
def test_wrong_window_is_rejected(row_ids):
    with pytest.raises(AssertionError):
        locate_window(record_steps([()] * 10), row_ids, window_size=2)


def test_cut_with_a_step_but_without_an_earlier_one_of_another_writer_is_rejected():
    first, second = record_steps([()] * 100), record_steps([()])
    check_common_instant({"first": first.locate_cut(100), "second": second.locate_cut(0)})
    with pytest.raises(AssertionError):
        check_common_instant({"first": first.locate_cut(0), "second": second.locate_cut(1)})
