#!/usr/bin/python3
"""An INSERT commits a char(n)[] value that no statement can read, and pg_dump then fails for the database.

Usage: padded_array_is_stored_but_unreadable.py BINARY [control]. The control's elements are varchar(35).
"""
import subprocess

from cases.support.sql_sessions import run_case, run_statement, start_cluster

ELEMENT_COUNT = 30000


def find_fault(binary, is_control):
    element_type = "varchar(35)" if is_control else "char(35)"
    with start_cluster(binary) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"CREATE TABLE batches (id int PRIMARY KEY, payment_references {element_type}[])")
        references = [f"REF{index}" for index in range(ELEMENT_COUNT)]
        insertion = run_statement(connection, "INSERT INTO batches VALUES (1, %s)", [references])
        if insertion.startswith("54000"):
            return None
        rows = run_statement(connection, "SELECT * FROM batches")
        dump = subprocess.run(["pg_dump", cluster.dsn], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if isinstance(rows, str) or dump.returncode != 0:
        return f"after {insertion}, SELECT gives {str(rows)[:80]}, and pg_dump exits with {dump.returncode}"
    return None


run_case(find_fault)
