#!/usr/bin/python3
"""ON CONFLICT DO UPDATE changes a row that a WITH clause of its statement has already written.

Usage: upsert_changes_row_written_by_same_statement.py BINARY [control]. The control's upsert names another row.
"""
# xfail: known issue
from query_cases import Case, check_cases

STATEMENT = ("WITH credit AS (UPDATE balances SET amount = amount + 10 WHERE id = 1 RETURNING id) "
             "INSERT INTO balances SELECT {}, 10 FROM credit "
             "ON CONFLICT (id) DO UPDATE SET amount = balances.amount + 10 RETURNING amount")

check_cases([Case(STATEMENT.format("id"), "21000", control=STATEMENT.format("id + 1"), control_expected=[("110",)])],
            setup="CREATE TABLE balances (id int PRIMARY KEY, amount int);"
                  "INSERT INTO balances VALUES (1, 100), (2, 100)")
