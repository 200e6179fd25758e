#!/usr/bin/python3
"""A COPY whose rows arrive slowly ignores statement_timeout and cancellation, and a short one then commits.

The control sends 1,000 rows in place of each row.
"""
import time

import harness
import psycopg

ROW_PERIOD_S = 0.7
TIMEOUT_MS = 300


def run_copy(connection, message_count, rows_per_message, after_start):
    """Returns the SQLSTATE of a COPY that waits `ROW_PERIOD_S` before each message, or None if it succeeds."""
    try:
        with connection.cursor().copy("COPY events FROM STDIN") as copy:
            after_start()
            for _ in range(message_count):
                time.sleep(ROW_PERIOD_S)
                copy.write("1\n" * rows_per_message)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def find_fault(binary, is_control):
    rows_per_message = 1000 if is_control else 1
    with harness.start_cluster(binary) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE events (amount int)")
        outcomes = {"cancel": run_copy(connection, 1, rows_per_message, connection.cancel)}
        connection.execute(f"SET statement_timeout = {TIMEOUT_MS}")
        outcomes["timeout"] = run_copy(connection, 3, rows_per_message, lambda: None)
        connection.execute("RESET statement_timeout")
        row_count = connection.execute("SELECT count(*) FROM events").fetchone()[0]
    if row_count or set(outcomes.values()) != {"57014"}:
        return f"expected 57014 twice and no rows, got {outcomes} and {row_count} committed rows"
    return None


harness.run_case(find_fault)
