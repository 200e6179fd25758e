#!/usr/bin/python3
"""Under REPEATABLE READ, a table that got a primary key and a new name after the snapshot appears empty.

Usage: repeatable_read_sees_renamed_table_empty.py BINARY [control]. The control keeps the name.
"""
from cases.sql.harness import Fault, run_case


def check_total(cluster, is_control):
    reader, migrator = cluster.open_connection(), cluster.open_connection()
    migrator.run_query("CREATE TABLE accounts (id int); CREATE TABLE imports (id int, amount int);"
                       "INSERT INTO imports VALUES (1, 10), (2, 20)")
    reader.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts")
    migrator.run_query("ALTER TABLE imports ADD PRIMARY KEY (id)")
    if not is_control:
        migrator.run_query("ALTER TABLE imports RENAME TO entries")
    result = reader.run_query(f"SELECT count(*), sum(amount) FROM {'imports' if is_control else 'entries'}",
                              check=False)
    if result.sqlstate != "40001" and result.rows != [("2", "30")]:
        raise Fault("(2, 30) or 40001", f"rows={result.rows}, sqlstate={result.sqlstate}")


run_case(check_total)
