"""Shows that a torn schema change, a wrong privilege and a changed snapshot are each reported."""

import pytest

from promise_check.connection import Reply
from promise_check.history import STREAM_COUNT
from promise_check.recorder import Recorder
from promise_check.schema_changes import COUNTER_COUNT, read_summary
from promise_check.statements import ROWS_PER_HEAD

DENIAL = Reply([], [], "42501", "permission denied")


class ScriptedConnection:
    """Answers each message with the next of `replies`: a Reply, or the results of one."""

    server = "writer"
    is_writer = True

    def __init__(self, replies):
        self._replies = iter(replies)

    def execute(self, message, copy_data=b""):
        reply = next(self._replies)
        return reply if isinstance(reply, Reply) else Reply(reply, [])


def create_summary(version, wrong_column=None):
    values = [version] * 4 + [COUNTER_COUNT, 70, 70]
    return [[str(value + 2 * (column == wrong_column)) for column, value in enumerate(values)]]


def create_heads(length):
    return [[str(stream), str(length), "1"] for stream in range(STREAM_COUNT)] * ROWS_PER_HEAD


def list_violation_kinds(recorder):
    return [violation.kind for violation in recorder.history.violations]


@pytest.mark.parametrize(
    "replies, expected_kinds",
    [
        ([[create_summary(3)], [[], create_summary(5)]], []),
        ([[create_summary(4)], DENIAL, [[["4"]]]], []),
        ([[create_summary(3)], DENIAL, [[["4"]]]], []),
        ([[create_summary(3)], DENIAL, [[["3"]]]], ["wrong_privilege"]),
        ([[create_summary(3)], [[], create_summary(4)]], ["wrong_privilege"]),
        *[([[create_summary(3, column)], [[], create_summary(3)]], ["torn_schema"]) for column in range(7)],
    ],
)
def test_reports_defective_summary(replies, expected_kinds):
    recorder = Recorder()
    assert read_summary(recorder, ScriptedConnection(replies))
    assert list_violation_kinds(recorder) == expected_kinds


@pytest.mark.parametrize(
    "digest, length, expected_kinds", [("9", 1, []), ("8", 1, ["changed_snapshot"]), ("9", 2, ["changed_snapshot"])]
)
def test_reports_changed_long_snapshot(digest, length, expected_kinds):
    recorder = Recorder()
    replies = [[[], create_heads(1)], [[["9"]]], [[[digest]], create_heads(length), []]]
    recorder.read_long_snapshot(ScriptedConnection(replies), wait=lambda: None)
    assert list_violation_kinds(recorder) == expected_kinds
