#!/usr/bin/python3
"""DROP TABLE ... CASCADE keeps a check that compares a column with the table's regclass constant.

Usage: drop_cascade_keeps_regclass_comparison.py BINARY [control]. The control compares the names as text.
"""
from cases.support.sql_sessions import run_case, run_statement, start_cluster


def find_fault(binary, is_control):
    cast = "::text" if is_control else ""
    with start_cluster(binary) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"""
            CREATE TABLE orders (id int);
            CREATE TABLE audit (source regclass CHECK (source{cast} = 'orders'::regclass{cast}));
            DROP TABLE orders CASCADE;
            CREATE TABLE orders (id int)""")
        if (actual := run_statement(connection, "INSERT INTO audit VALUES ('orders')")) != "INSERT 0 1":
            return f"expected INSERT 0 1, got {actual}"
    return None


run_case(find_fault)
