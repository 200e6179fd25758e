#!/usr/bin/python3
"""An outer condition is applied to the right operand of EXCEPT, whose rows then remove nothing.

Usage: condition_is_pushed_below_except.py BINARY [control]. The control's OFFSET 0 prevents the pushdown.
"""
# xfail: known issue
from query_cases import Case, check_cases

UNMATCHED_AMOUNTS = "SELECT amount FROM ledger EXCEPT SELECT amount FROM bank"
VALID_CODES = "SELECT code FROM ledger EXCEPT SELECT 'n/a'"

check_cases(
    [Case(f"SELECT amount FROM ({UNMATCHED_AMOUNTS}) x WHERE scale(amount) = 2", [("7.25",)],
          control=f"SELECT amount FROM ({UNMATCHED_AMOUNTS} OFFSET 0) x WHERE scale(amount) = 2"),
     Case(f"SELECT code FROM ({VALID_CODES}) x WHERE code::int > 0", [("5",)],
          control=f"SELECT code FROM ({VALID_CODES} OFFSET 0) x WHERE code::int > 0")],
    setup="CREATE TABLE ledger (amount numeric, code text); INSERT INTO ledger VALUES (10.50, '5'), (7.25, 'n/a');"
          "CREATE TABLE bank (amount numeric); INSERT INTO bank VALUES (10.5)")
