#!/usr/bin/python3
"""A join or window over a view buffers the wide column that an output reads, instead of the small output.

Usage: hoisted_output_buffers_wide_column.py BINARY [control]. The control's OFFSET 0 prevents the hoisting.
"""
from cases.support.sql_sessions import copy_rows, run_case, run_statement, start_cluster

ROW_COUNT = 40_000
EXPECTED_RESULTS = {
    "SELECT sum(amount) FROM merchants LEFT JOIN payments ON merchant = merchants.id": [(ROW_COUNT * 5 // 100,)],
    "SELECT max(total) FROM (SELECT sum(amount) OVER () AS total FROM payments) totals": [(ROW_COUNT * 5,)]}


def format_event(index):
    return f'{index}\t{index % 100}\t{{"amount": 5, "note": "{"x" * 1000}"}}\n'


def find_fault(binary, is_control):
    with start_cluster(binary, settings={"server.work_memory": "16MiB"}) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"""
            CREATE TABLE merchants (id int PRIMARY KEY); INSERT INTO merchants VALUES (1), (200);
            CREATE TABLE events (id int PRIMARY KEY, merchant int, payload jsonb);
            CREATE VIEW payments AS SELECT merchant, (payload ->> 'amount')::int AS amount FROM events
                {"OFFSET 0" if is_control else ""}""")
        copy_rows(connection, "events", ROW_COUNT, format_event, 5000)
        return "\n".join(f"{statement}: expected {expected}, got {actual}"
                         for statement, expected in EXPECTED_RESULTS.items()
                         if (actual := run_statement(connection, statement)) != expected)


run_case(find_fault)
