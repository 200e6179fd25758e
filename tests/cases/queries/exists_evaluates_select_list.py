#!/usr/bin/python3
"""EXISTS evaluates its query's select list, DISTINCT and ORDER BY, which PostgreSQL discards.

Usage: exists_evaluates_select_list.py BINARY [control]. The control selects a constant.
"""
# xfail: known issue
from query_cases import Case, check_cases

CONTROL = "SELECT EXISTS (SELECT 1 FROM lines)"
SIDE_EFFECT = "SELECT WHERE NOT EXISTS (SELECT {} FROM lines); SELECT nextval('numbers')"

check_cases(
    [Case("SELECT EXISTS (SELECT 1 / 0 FROM lines)", [("t",)], control=CONTROL),
     Case("SELECT EXISTS (SELECT DISTINCT 10 / quantity FROM lines)", [("t",)], control=CONTROL),
     Case(SIDE_EFFECT.format("nextval('numbers')"), [("1",)], control=SIDE_EFFECT.format("1"))],
    setup="CREATE TABLE lines (quantity int); INSERT INTO lines VALUES (0); CREATE SEQUENCE numbers")
