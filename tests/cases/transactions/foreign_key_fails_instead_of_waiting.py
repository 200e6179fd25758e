#!/usr/bin/python3
"""Deleting a parent fails, with 23503 or 40001, beside an open change of its child that PostgreSQL waits for.

Usage: foreign_key_fails_instead_of_waiting.py BINARY [control]. The control commits the child's change first.
"""
from cases.sql.harness import Fault, encode_query, run_case, wait_until_blocked

CHILD_CHANGES = {"NO ACTION": "DELETE FROM entries", "CASCADE": "UPDATE entries SET id = 2"}


def check_deletions(cluster, is_control):
    first, second = cluster.open_connection(), cluster.open_connection()
    sqlstates = {}
    for action, child_change in CHILD_CHANGES.items():
        first.run_query("DROP TABLE IF EXISTS entries, accounts; CREATE TABLE accounts (id int PRIMARY KEY);"
                        "CREATE TABLE entries (id int PRIMARY KEY, "
                        f"account_id int REFERENCES accounts ON DELETE {action});"
                        "INSERT INTO accounts VALUES (1); INSERT INTO entries VALUES (1, 1)")
        first.run_query(f"BEGIN; {child_change}; {'COMMIT' if is_control else ''}")
        second.send_messages(encode_query("DELETE FROM accounts"))
        wait_until_blocked(cluster, second, timeout=1)
        first.run_query("COMMIT")
        sqlstates[action] = second.read_result(check=False).sqlstate
    if any(sqlstates.values()):
        raise Fault("DELETE 1 for both actions", f"sqlstates={sqlstates}")


run_case(check_deletions)
