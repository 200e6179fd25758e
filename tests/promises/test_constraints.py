"""Shows that a repeated sequence value, an orphan row and a wrong index are each reported."""

import pytest

from promise_check.connection import Reply
from promise_check.constraints import check_rows, restore_original_sqlstate
from promise_check.history import History, SequenceDraw, load_history, save_history
from promise_check.recorder import Recorder
from promise_check.sequence_check import check_sequence

FIRST_DRAW = SequenceDraw("writer", 1.0, 2.0, [5, 6], is_committed=True)
PARENT_ROWS = [["1"], ["2"]]
CHILD_ROWS = [["3", "20", "1", ""], ["4", "9", "", "2"], ["5", "100", "", ""]]
ORDERED_ROWS = [["4", "9"], ["3", "20"], ["5", "100"]]


@pytest.mark.parametrize(
    "second_draw, expected_kinds",
    [
        (SequenceDraw("successor", 3.0, 4.0, [33], is_committed=True), []),
        (SequenceDraw("writer", 1.5, 4.0, [4], is_committed=True), []),
        (SequenceDraw("deposed", 3.0, 4.0, [4], is_committed=False), []),
        (SequenceDraw("successor", 3.0, 4.0, [6], is_committed=False), ["repeated_value"]),
        (SequenceDraw("successor", 3.0, 4.0, [7, 7], is_committed=True), ["repeated_value"]),
        (SequenceDraw("successor", 3.0, 4.0, [4], is_committed=True), ["descending_value"]),
    ],
    ids=["gap", "concurrent", "bare_row", "repeated", "repeated_in_one_result", "descending"],
)
def test_reports_wrong_sequence_values(second_draw, expected_kinds, tmp_path):
    path = tmp_path / "history.jsonl.gz"
    save_history(History(sequence_draws=[FIRST_DRAW, second_draw]), path)
    assert [violation.kind for violation in check_sequence(load_history(path))] == expected_kinds


@pytest.mark.parametrize(
    "parent_rows, ordered_rows, expected_kinds",
    [
        (PARENT_ROWS, ORDERED_ROWS, []),
        (PARENT_ROWS[1:], ORDERED_ROWS, ["orphan_row"]),
        (PARENT_ROWS[:1], ORDERED_ROWS, ["orphan_row"]),
        (PARENT_ROWS, ORDERED_ROWS[1:], ["wrong_index"]),
        (PARENT_ROWS, [ORDERED_ROWS[0], *ORDERED_ROWS], ["wrong_index"]),
        (PARENT_ROWS, ORDERED_ROWS[::-1], ["wrong_index"]),
    ],
    ids=["correct", "no_parent", "no_owner", "missing_entry", "stale_entry", "wrong_order"],
)
def test_records_defective_rows(parent_rows, ordered_rows, expected_kinds):
    recorder = Recorder()
    check_rows(recorder, "writer", parent_rows, CHILD_ROWS, ordered_rows)
    assert [violation.kind for violation in recorder.history.violations] == expected_kinds


@pytest.mark.parametrize(
    "sqlstate, message, expected_sqlstate",
    [
        ("25000", "ERROR:  writes are refused (SQLSTATE 57P03), after a commit", "57P03"),
        ("25000", "ERROR:  out of memory (SQLSTATE 53200), after a commit", "53200"),
        ("25000", "ERROR:  invalid transaction state", "25000"),
        ("XX000", "ERROR:  writes are refused (SQLSTATE 57P03), after a commit", "XX000"),
    ],
)
def test_error_of_concurrent_build_is_judged_by_its_original_sqlstate(sqlstate, message, expected_sqlstate):
    assert restore_original_sqlstate(Reply([], [], sqlstate, message)).sqlstate == expected_sqlstate
