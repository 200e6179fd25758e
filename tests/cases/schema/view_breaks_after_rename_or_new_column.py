#!/usr/bin/python3
"""Views fail, or lose their rows, after a rename or an added column.

Usage: view_breaks_after_rename_or_new_column.py BINARY [control]. The control omits the schema changes.
"""
from cases.support.sql_sessions import run_case, run_statement, start_cluster

QUERIES = {
    "natural_join": "SELECT id FROM payments NATURAL JOIN jsonb_each_text('{\"fee\": 1}')",
    "only_in_parentheses": "SELECT id FROM ONLY (payments)",
    "with_descendants": "SELECT id FROM payments *",
    "type_name_as_column": "SELECT 1 FROM (SELECT 'open'::state) x WHERE state IS NOT NULL",
}
CHANGES = ("ALTER TABLE payments ADD key text", "ALTER TABLE payments RENAME TO transfers",
           "ALTER TYPE state RENAME TO status")


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TYPE state AS ENUM ('open'); CREATE TABLE payments (id int PRIMARY KEY);"
                           "INSERT INTO payments VALUES (1)")
        names = [name for name, query in QUERIES.items()
                 if not run_statement(connection, f"CREATE VIEW {name} AS {query}").startswith("0A000")]
        for change in () if is_control else CHANGES:
            connection.execute(change)
        results = {name: run_statement(connection, f"SELECT * FROM {name}") for name in names}
    return "; ".join(f"{name}: expected [(1,)], got {rows}" for name, rows in results.items() if rows != [(1,)])


run_case(find_fault)
