"""Shows that a defect in a bulk read's rows is recorded, since the history keeps only their counts."""

from types import SimpleNamespace

import pytest

from promise_check.bulk import generate_row, record_rows
from promise_check.recorder import Recorder

ROWS = [[str(value) for value in generate_row(7, part)[1:]] for part in range(3)]


@pytest.mark.parametrize(
    "rows, expected_kinds",
    [
        (ROWS, []),
        ([row[:3] for row in ROWS], []),
        ([*ROWS, ROWS[0]], ["wrong_result"]),
        ([*ROWS[:2], [*ROWS[2][:3], ROWS[1][3]]], ["wrong_result"]),
        ([*ROWS[:2], [*ROWS[2][:2], ROWS[1][2]]], ["wrong_result"]),
        (ROWS[1:], ["torn"]),
    ],
    ids=["correct", "correct_index", "repeated", "wrong_payload", "wrong_index_key", "missing_part"],
)
def test_records_defective_rows(rows, expected_kinds):
    recorder = Recorder()
    record_rows(recorder, SimpleNamespace(server="writer"), "scan", 7, rows)
    assert [violation.kind for violation in recorder.history.violations] == expected_kinds
