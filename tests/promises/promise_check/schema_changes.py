"""Transactions that change a table, a view and a privilege together with a row, and the reads that verify them.

Each change stores its transaction id as the version in a row of promise_version, in a column of every row of
promise_counters, and in the definition of promise_summary. READER_ROLE may read that view only at odd versions.
"""

import enum
import random
import time

from . import statements
from .connection import Call, Connection, Row
from .history import NO_TRANSACTION, Transaction
from .pipelines import prepare_calls
from .recorder import Recorder

READER_ROLE = "promise_reader"
COUNTER_COUNT = 500
_INSUFFICIENT_PRIVILEGE = "42501"
_SELECT_VERSION = "SELECT version FROM promise_version"
_SELECT_SUMMARY = "SELECT * FROM promise_summary"
_INCREMENT_COUNTER = "UPDATE promise_counters SET value = value + $2 WHERE id = $1"
_INCREMENT_TOTAL = "UPDATE promise_total SET value = value + $2 WHERE id = $1"


class ChangeStyle(enum.Enum):
    ADD_COLUMN = enum.auto()  # Rewrites no row.
    REWRITE = enum.auto()
    REPLACE_VIEW = enum.auto()  # Keeps the view's privileges.


def format_view(version: int) -> str:
    return f"""CREATE OR REPLACE VIEW promise_summary AS
        SELECT {version}::bigint AS view_version, ({_SELECT_VERSION}) AS row_version,
               min(version) AS min_version, max(version) AS max_version, count(*) AS counter_count,
               sum(value) AS counter_sum, (SELECT value FROM promise_total) AS total
        FROM promise_counters"""


SCHEMA = f"""
    DROP TABLE IF EXISTS promise_version, promise_counters, promise_total CASCADE;
    DROP ROLE IF EXISTS {READER_ROLE};
    CREATE ROLE {READER_ROLE};
    CREATE TABLE promise_version (id int PRIMARY KEY, version bigint NOT NULL);
    CREATE TABLE promise_total (id int PRIMARY KEY, value bigint NOT NULL);
    CREATE TABLE promise_counters (id int PRIMARY KEY, value bigint NOT NULL, version bigint NOT NULL);
    CREATE INDEX ON promise_counters (version);
    INSERT INTO promise_version VALUES (0, {NO_TRANSACTION});
    INSERT INTO promise_total VALUES (0, 0);
    INSERT INTO promise_counters SELECT n, 0, {NO_TRANSACTION} FROM generate_series(1, {COUNTER_COUNT}) n;
    {format_view(NO_TRANSACTION)}"""


def is_granted(version: int) -> bool:
    return version % 2 == 1


def format_change(style: ChangeStyle, version: int) -> str:
    """Locks the view before its tables, as a reader does."""
    match style:
        case ChangeStyle.ADD_COLUMN:
            return (f"DROP VIEW promise_summary; ALTER TABLE promise_counters DROP COLUMN version, "
                    f"ADD COLUMN version bigint NOT NULL DEFAULT {version}; "
                    f"CREATE INDEX ON promise_counters (version); {format_view(version)}")
        case ChangeStyle.REWRITE:
            return (f"DROP VIEW promise_summary; ALTER TABLE promise_counters ALTER COLUMN version TYPE bigint "
                    f"USING {version}; {format_view(version)}")
        case ChangeStyle.REPLACE_VIEW:
            return f"{format_view(version)}; UPDATE promise_counters SET version = {version}"


def change_schema(recorder: Recorder, connection: Connection, generator: random.Random) -> Transaction:
    """Its entry row lets the history's checks cover the durability of the change."""
    style = generator.choice(list(ChangeStyle))
    pending = recorder.begin_transaction(f"schema_{style.name.lower()}", [], 1)
    privilege = "GRANT SELECT ON promise_summary TO" if is_granted(pending.id) else "REVOKE ALL ON promise_summary FROM"
    reply = recorder.execute(
        connection,
        f"BEGIN; {statements.format_insert(pending.id, [0])}; UPDATE promise_version SET version = {pending.id}; "
        f"{format_change(style, pending.id)}; {privilege} {READER_ROLE}",
    )
    if reply.message:
        return recorder.end_transaction(connection, pending, reply, is_commit_sent=False)
    time.sleep(generator.uniform(0, 0.05))
    is_commit_sent = generator.random() < 0.85
    reply = recorder.execute(connection, "COMMIT" if is_commit_sent else "ROLLBACK")
    return recorder.end_transaction(connection, pending, reply, is_commit_sent)


def increment_counter(recorder: Recorder, connection: Connection, generator: random.Random) -> None:
    """Its prepared statements outlive the changes, and their locks are deferred."""
    increment = generator.randint(1, 1000)
    calls = [Call(_INCREMENT_COUNTER, (generator.randint(1, COUNTER_COUNT), increment)),
             Call(_INCREMENT_TOTAL, (0, increment))]
    if prepare_calls(recorder, connection, calls):
        [reply] = connection.execute_pipeline([calls])
        recorder.record_error(connection, reply)
        if reply.sqlstate:
            connection.close()


def read_summary(recorder: Recorder, connection: Connection) -> bool:
    """Reads the view as the unrestricted user, and then as READER_ROLE between two reads of the version."""
    reply = recorder.execute(connection, _SELECT_SUMMARY)
    if reply.message:
        return False
    [[summary]] = reply.results
    check_summary(recorder, connection.server, summary)
    reply = connection.execute(f"SET LOCAL ROLE {READER_ROLE}; {_SELECT_SUMMARY}")
    if not reply.message:
        check_summary(recorder, connection.server, reply.results[1][0])
        check_privilege(recorder, connection.server, int(reply.results[1][0][0]), is_permitted=True)
        return True
    if reply.sqlstate != _INSUFFICIENT_PRIVILEGE:
        recorder.record_error(connection, reply)
        return False
    reply = recorder.execute(connection, _SELECT_VERSION)
    if reply.results == [[summary[:1]]]:
        check_privilege(recorder, connection.server, int(summary[0]), is_permitted=False)
    return not reply.message


def check_summary(recorder: Recorder, server: str, summary: Row) -> None:
    *versions, counter_count, counter_sum, total = summary
    if len(set(versions)) != 1 or int(counter_count) != COUNTER_COUNT or counter_sum != total:
        recorder.record_violation(
            "SQL",
            "torn_schema",
            f"{server} has the versions {versions} in the view, the row and the column, "
            f"and {counter_count} counters with the sum {counter_sum} for a total of {total}",
        )


def check_privilege(recorder: Recorder, server: str, version: int, is_permitted: bool) -> None:
    recorder.check_counts["view_permitted" if is_permitted else "view_denied"] += 1
    if is_permitted != is_granted(version):
        recorder.record_violation("SQL", "wrong_privilege", f"{server} has {is_permitted=} at version {version}")
