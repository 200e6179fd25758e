#!/usr/bin/python3
"""RE2 folds case by Unicode, reads a bound with a leading zero as text, and limits nested bounds.

Usage: regex_dialect_differences.py BINARY [control]. The control omits the trigger of each.
"""
# xfail: known issue
from query_cases import Case, check_cases

REFUSALS = ("0A000",)

check_cases([
    # U+212A is the Kelvin sign.
    Case("SELECT chr(8490) ~* '^[a-z]+$'", [("f",)], control="SELECT chr(8491) ~* '^[a-z]+$'"),
    Case("SELECT '0123' ~ '^[0-9]{04}$'", [("t",)], control="SELECT '0123' ~ '^[0-9]{4}$'", allowed_sqlstates=REFUSALS),
    Case(r"SELECT 'bank.com' ~ '^([a-z]{1,63}\.){1,20}[a-z]{2,6}$'", [("t",)],
         control=r"SELECT 'bank.com' ~ '^([a-z]{1,63}\.)+[a-z]{2,6}$'", allowed_sqlstates=REFUSALS),
])
