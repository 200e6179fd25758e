#!/usr/bin/python3
"""Parenthesized parts of a match follow RE2's rules, not PostgreSQL's.

Usage: regex_groups_follow_other_rules.py BINARY [control]. The control's patterns have only one way to match.
"""
# xfail: known issue
from query_cases import Case, check_cases

REFUSALS = ("0A000",)

check_cases([
    Case(r"SELECT regexp_replace('Mrs Smith', '^(Mr|Mrs) ?(.*)$', '\2')", [("Smith",)],
         control=r"SELECT regexp_replace('Mrs Smith', '^(Mr|Mrs) (.*)$', '\2')", allowed_sqlstates=REFUSALS),
    Case(r"SELECT substring('EURO100' FROM '(EUR|EURO)\w*')", [("EURO",)],
         control=r"SELECT substring('EURO100' FROM '(EUR|EURO)\d+')", allowed_sqlstates=REFUSALS),
    Case(r"SELECT regexp_match('a1b', '(?:([a-z])(\d)?)+')", [("{b,NULL}",)],
         control=r"SELECT regexp_match('b', '([a-z])(\d)?')", allowed_sqlstates=REFUSALS),
])
