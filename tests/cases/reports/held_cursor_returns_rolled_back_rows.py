#!/usr/bin/python3
"""A cursor WITH HOLD survives the rollback of its transaction, and returns rows that were never committed.

Usage: held_cursor_returns_rolled_back_rows.py BINARY [control]. The control omits WITH HOLD.
"""
# xfail: known issue
from cases.sql.harness import Fault, run_case

ENDINGS = {"ROLLBACK": ["ROLLBACK"],
           "ROLLBACK TO": ["ROLLBACK TO before_insert", "COMMIT"],
           "a failed COMMIT": ["INSERT INTO payouts VALUES (2, 99)", "COMMIT"]}


def check_cursor(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1); "
                      "CREATE TABLE payouts (id int PRIMARY KEY, account int REFERENCES accounts INITIALLY DEFERRED)")
    differences = []
    for description, statements in ENDINGS.items():
        session.run_query("BEGIN; SAVEPOINT before_insert; INSERT INTO payouts VALUES (1, 1); "
                          f"DECLARE export CURSOR {'' if is_control else 'WITH HOLD'} FOR SELECT * FROM payouts")
        for statement in statements:
            session.run_query(statement, check=False)
        result = session.run_query("FETCH ALL export", check=False)
        if result.sqlstate != "34000":
            differences.append(f"after {description}: expected 34000, got {result.sqlstate or result.rows}, "
                               f"with row_count={session.get_value('SELECT count(*) FROM payouts')} in the table")
        session.run_query("CLOSE ALL")
    if differences:
        raise Fault("\n".join(differences))


run_case(check_cursor)
