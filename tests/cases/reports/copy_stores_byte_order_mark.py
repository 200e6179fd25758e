#!/usr/bin/python3
"""COPY stores the byte order mark of a tab-separated file in the key of the first row.

Usage: copy_stores_byte_order_mark.py BINARY [control]. The control's file has no mark.
"""
from cases.support.sql_sessions import run_case, run_statement, start_cluster


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE payments (reference text PRIMARY KEY, amount int)")
        for line_ending in ("\r\n", "\n", "\r"):
            connection.execute("TRUNCATE payments")
            with connection.cursor().copy("COPY payments FROM STDIN") as copy:
                copy.write(f"A1\t10{line_ending}A2\t20{line_ending}".encode("utf-8" if is_control else "utf-8-sig"))
            if (rows := run_statement(connection, "SELECT reference FROM payments ORDER BY 1")) != [("A1",), ("A2",)]:
                return f"expected the references A1 and A2 with {line_ending=}, got {ascii(rows)}"
    return None


run_case(find_fault)
