"""Clients of a sequence, two foreign keys and a concurrently built index, and the reads that verify them."""

import random
import re
import time

from .connection import Connection, Reply, Row
from .history import SequenceDraw
from .recorder import Recorder
from .statements import BEGIN_SNAPSHOT

LABEL_INDEX = "promise_children_by_label"
# Children without a parent. They make an index build last long enough to overlap writes.
_INITIAL_CHILD_COUNT = 1000
_LABEL_COUNT = 1000

# A parent's id is never used again, so an orphan stays one. `owner_id` is checked at the commit.
SCHEMA = f"""
    DROP TABLE IF EXISTS promise_children, promise_parents;
    DROP SEQUENCE IF EXISTS promise_ids;
    CREATE SEQUENCE promise_ids;
    CREATE TABLE promise_parents (id bigint PRIMARY KEY DEFAULT nextval('promise_ids'), label int);
    CREATE TABLE promise_children (id bigint PRIMARY KEY DEFAULT nextval('promise_ids'), label int NOT NULL,
                                   parent_id bigint REFERENCES promise_parents ON DELETE CASCADE,
                                   owner_id bigint REFERENCES promise_parents DEFERRABLE INITIALLY DEFERRED);
    CREATE INDEX ON promise_children (parent_id);
    CREATE INDEX ON promise_children (owner_id);
    INSERT INTO promise_children (label) SELECT n FROM generate_series(1, {_INITIAL_CHILD_COUNT}) n"""

_SELECT_BY_LABEL = "SELECT id, label FROM promise_children WHERE label >= 0 ORDER BY label"
_WRITE_SQLSTATES = {"23503", "40001", "40P01"}  # foreign_key_violation, serialization_failure, deadlock_detected
# The build of a client that has timed out may still run: duplicate_table, object_not_in_prerequisite_state.
_BUILD_SQLSTATES = {"42P07", "55000"}
_ERROR_AFTER_COMMIT = "25000"


def execute_statements(recorder: Recorder, connection: Connection, message: str, allowed_sqlstates: set[str]) -> Reply:
    reply = connection.execute(message)
    handle_error(recorder, connection, reply, allowed_sqlstates)
    return reply


def handle_error(recorder: Recorder, connection: Connection, reply: Reply, allowed_sqlstates: set[str]) -> None:
    if reply.sqlstate not in allowed_sqlstates:
        recorder.record_error(connection, reply)
    if reply.message:
        connection.roll_back()
    if reply.sqlstate and reply.sqlstate not in allowed_sqlstates:
        connection.close()


def restore_original_sqlstate(reply: Reply) -> Reply:
    """A concurrent build commits in steps, so 25000 replaces a later step's SQLSTATE. No other message may get it."""
    match = re.search(r"\(SQLSTATE (\w{5})\), after a commit", reply.message)
    return reply._replace(sqlstate=match[1]) if match and reply.sqlstate == _ERROR_AFTER_COMMIT else reply


class ConstraintWriter:
    """All of its connections aim at the newest parent, so that insertions of children race with its deletion."""

    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._parent_id = 0

    def run_transaction(self, connection: Connection, generator: random.Random) -> None:
        """Every result is a value of the sequence."""
        parent_id, label = self._parent_id, generator.randrange(_LABEL_COUNT)
        column = generator.choice(["parent_id", "parent_id", "owner_id"])
        child_id = generator.randint(1, _INITIAL_CHILD_COUNT)
        insert_parent = "INSERT INTO promise_parents DEFAULT VALUES RETURNING id"
        insert_child = f"INSERT INTO promise_children (label, {column}) VALUES ({label}, {parent_id})"
        statement = generator.choice([
            insert_parent,
            f"DELETE FROM promise_parents WHERE id = {parent_id}",
            f"{insert_child} RETURNING id",
            # The parent's row lock, which may be deferred, also protects the reference.
            f"SET LOCAL hexad.defer_locks = {generator.choice(['on', 'off'])}; "
            f"UPDATE promise_parents SET label = {label} WHERE id = {parent_id}; {insert_child}",
            f"UPDATE promise_children SET label = {label}, owner_id = {parent_id} WHERE id = {child_id}",
            f"UPDATE promise_children SET label = {label} WHERE id = {child_id}",
            # More than one reserved block.
            "SELECT nextval('promise_ids') FROM generate_series(1, 40)",
        ])
        end_statement = generator.choice(["", "", "COMMIT", "COMMIT", "ROLLBACK"])
        invoked = time.monotonic()
        message = f"BEGIN; {statement}" if end_statement else statement
        reply = execute_statements(self._recorder, connection, message, _WRITE_SQLSTATES)
        values = [int(row[0]) for rows in reply.results for row in rows]
        if end_statement and not reply.message:
            time.sleep(generator.uniform(0, 0.02))
            reply = execute_statements(self._recorder, connection, end_statement, _WRITE_SQLSTATES)
        is_committed = end_statement != "ROLLBACK" and not reply.message
        if values:
            draw = SequenceDraw(connection.server, invoked, time.monotonic(), values, is_committed)
            self._recorder.history.sequence_draws.append(draw)
        if statement == insert_parent and is_committed:
            self._parent_id = values[0]


def rebuild_index(recorder: Recorder, connection: Connection, generator: random.Random) -> None:
    definition = generator.choice([
        f"INDEX CONCURRENTLY {LABEL_INDEX} ON promise_children (label)",
        f"UNIQUE INDEX CONCURRENTLY {LABEL_INDEX} ON promise_children (label, id)",
    ])
    if not execute_statements(recorder, connection, f"DROP INDEX IF EXISTS {LABEL_INDEX}", set()).message:
        reply = restore_original_sqlstate(connection.execute(f"CREATE {definition}"))
        handle_error(recorder, connection, reply, _BUILD_SQLSTATES)


def read_tables(recorder: Recorder, connection: Connection) -> bool:
    """Reads both tables by scans, and the children again in the order of LABEL_INDEX, in one snapshot."""
    reply = recorder.execute(
        connection,
        f"{BEGIN_SNAPSHOT}; SELECT id FROM promise_parents; "
        "SELECT id, label, parent_id, owner_id FROM promise_children; "
        f"{_SELECT_BY_LABEL}; EXPLAIN {_SELECT_BY_LABEL}; COMMIT",
    )
    if reply.message:
        return False
    _, parent_rows, child_rows, ordered_rows, plan_rows, _ = reply.results
    check_rows(recorder, connection.server, parent_rows, child_rows, ordered_rows)
    access_path = "index" if any(LABEL_INDEX in line for [line] in plan_rows) else "scan"
    recorder.check_counts[f"children_by_{access_path}"] += 1
    return True


def check_rows(
    recorder: Recorder, server: str, parent_rows: list[Row], child_rows: list[Row], ordered_rows: list[Row]
) -> None:
    """Connection returns NULL as an empty string."""
    references = {"", *(parent_id for [parent_id] in parent_rows)}
    if orphan_rows := [row for row in child_rows if not references.issuperset(row[2:])]:
        recorder.record_violation("SQL", "orphan_row", f"{server} lacks the parents of {orphan_rows[:5]}")
    labels = [int(label) for _, label in ordered_rows]
    if sorted(ordered_rows) != sorted(row[:2] for row in child_rows) or labels != sorted(labels):
        differences = {tuple(row) for row in ordered_rows} ^ {tuple(row[:2]) for row in child_rows}
        recorder.record_violation(
            "SQL",
            "wrong_index",
            f"{server} has {len(child_rows)} children, and {len(ordered_rows)} in the order of {LABEL_INDEX}; "
            f"in only one of the results: {sorted(differences)[:5]}",
        )
