#!/usr/bin/python3
"""A correlated subquery on a view stores the view's wide inputs in its hash table, and fails with 53200.

Usage: hoisted_output_buffers_wide_column_in_subquery.py BINARY [control]. The control's payloads have no padding.
"""
from cases.support.sql_sessions import run_case, run_statement, start_cluster

STATEMENTS = {
    "SELECT sum((SELECT amount FROM amounts a WHERE a.reference = o.reference)) FROM orders o": [(210,)],
    "SELECT count(*) FROM orders o WHERE EXISTS (SELECT FROM amounts a "
    "WHERE a.reference = o.reference AND amount = o.reference)": [(20,)],
    "SELECT sum(s) FROM orders o, LATERAL (SELECT sum(amount) s FROM amounts a "
    "WHERE a.reference = o.reference) t": [(210,)],
    "SELECT sum((SELECT doubled FROM (SELECT reference, 2 * amount AS doubled FROM amounts) a "
    "WHERE a.reference = o.reference)) FROM orders o": [(420,)],
    "SELECT sum(doubled) FROM orders JOIN (SELECT reference, 2 * amount AS doubled FROM amounts) a USING (reference)":
        [(420,)],
    "UPDATE orders o SET total = (SELECT amount FROM amounts a WHERE a.reference = o.reference)": "UPDATE 20",
}


def find_fault(binary, is_control):
    with start_cluster(binary, settings={"server.work_memory": "8MiB"}) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"""
            CREATE TABLE events (id int PRIMARY KEY, reference int, payload jsonb);
            INSERT INTO events
                SELECT n, n, jsonb_build_object('amount', n, 'body', repeat('x', {0 if is_control else 1500}))
                FROM generate_series(1, 10000) n;
            CREATE VIEW amounts AS SELECT reference, (payload ->> 'amount')::int AS amount FROM events;
            CREATE TABLE orders (reference int PRIMARY KEY, total int);
            INSERT INTO orders SELECT generate_series(1, 20)""")
        return "\n".join(f"{statement}: expected {expected}, got {actual}" for statement, expected in STATEMENTS.items()
                         if (actual := run_statement(connection, statement)) != expected)


run_case(find_fault)
