#!/usr/bin/python3
"""A deferred MATCH FULL key fails the commit for a row version that the transaction has since corrected.

Usage: deferred_check_of_replaced_row_fails.py BINARY [control]. The control inserts the row with both columns NULL.
"""
# xfail: known issue
from cases.sql.harness import Fault, run_case


def check_commit(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE accounts (bank int, number int, PRIMARY KEY (bank, number));"
                      "INSERT INTO accounts VALUES (1, 2);"
                      "CREATE TABLE entries (id int PRIMARY KEY, bank int, number int, FOREIGN KEY (bank, number)"
                      "                      REFERENCES accounts MATCH FULL DEFERRABLE INITIALLY DEFERRED)")
    session.run_query(f"BEGIN; INSERT INTO entries VALUES (1, {'NULL' if is_control else 1}, NULL);"
                      "UPDATE entries SET bank = 1, number = 2")
    if sqlstate := session.run_query("COMMIT", check=False).sqlstate:
        raise Fault("COMMIT", f"sqlstate={sqlstate}")


run_case(check_commit)
