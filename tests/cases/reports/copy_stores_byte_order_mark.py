#!/usr/bin/python3
"""COPY stores the byte order mark of a tab-separated file in the key of the first row.

Usage: copy_stores_byte_order_mark.py BINARY [control]. The control's file has no mark. A refusal also passes.
"""
import psycopg

from cases.support.sql_sessions import run_case, run_statement, start_cluster


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE payments (reference text PRIMARY KEY, amount int)")
        try:
            with connection.cursor().copy("COPY payments FROM STDIN") as copy:
                copy.write("A1\t10\r\nA2\t20\r\n".encode("utf-8" if is_control else "utf-8-sig"))
        except psycopg.DataError:
            return None
        connection.execute("INSERT INTO payments VALUES ('A1', 10) ON CONFLICT DO NOTHING")
        rows = run_statement(connection, "SELECT reference FROM payments ORDER BY 1")
        return rows != [("A1",), ("A2",)] and f"expected the references A1 and A2, got {ascii(rows)}"


run_case(find_fault)
