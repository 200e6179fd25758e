#!/usr/bin/python3
"""A named portal that casts values of varying size is charged more memory at every fetch, and fails with 53200.

Usage: cursor_accumulates_memory_charge.py BINARY [control].
The control reads the same rows from the same portal in one Execute.
"""
import random

from harness import Fault, run_case

ROW_COUNT = 4000
MAX_VALUE_BYTES = 20_000
FETCH_ROW_COUNT = 2


def check_cursor_completes(cluster, is_control):
    connection = cluster.open_connection()
    connection.run_query("CREATE TABLE messages (id int PRIMARY KEY, payload bytea)")
    generator = random.Random(1)
    for start in range(0, ROW_COUNT, 100):
        values = (f"({index}, '{'a' * generator.randrange(MAX_VALUE_BYTES)}')" for index in range(start, start + 100))
        connection.run_query("INSERT INTO messages VALUES " + ",".join(values))

    connection.run_query("BEGIN")
    connection.open_portal("export", "SELECT id, payload::text FROM messages")
    fetched_row_count = 0
    while True:
        result = connection.fetch_rows("export", 0 if is_control else FETCH_ROW_COUNT, check=False)
        fetched_row_count += len(result.rows)
        if result.sqlstate:
            raise Fault(f"{ROW_COUNT} rows", f"{result.sqlstate} after {fetched_row_count} rows: {result.message}")
        if result.tags:
            break
    print(f"fetched {fetched_row_count} rows")


run_case(check_cursor_completes, settings=["server.work_memory=8MiB"])
