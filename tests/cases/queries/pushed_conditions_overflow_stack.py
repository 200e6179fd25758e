#!/usr/bin/python3
"""Conditions on a view or a derived table overflow the stack, and end the server.

Usage: pushed_conditions_overflow_stack.py BINARY [control]. The control reads the table directly.
"""
# xfail: known issue
from query_cases import Case, check_cases

CONDITIONS = " AND ".join(f"id <> {value}" for value in range(2, 15_000))

check_cases(
    [Case(f"SELECT id FROM account_view WHERE {CONDITIONS}", [("1",)],
          control=f"SELECT id FROM accounts WHERE {CONDITIONS}")],
    setup="CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);"
          "CREATE VIEW account_view AS SELECT id FROM accounts")
