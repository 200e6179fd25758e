#!/usr/bin/python3
"""A subquery that calls a volatile function is evaluated several times, or not at all.

Usage: volatile_subquery_is_treated_as_stable.py BINARY [control]. The control calls the function without a subquery.
"""
# xfail: known issue
from query_cases import Case, check_cases

SWITCH = "SELECT CASE {} WHEN 2 THEN 'two' WHEN 1 THEN 'one' END"
UNUSED_OUTPUT = "SELECT count(*) FROM (SELECT {} FROM generate_series(1, 3) n) x; SELECT nextval('second_sequence')"

check_cases(
    [Case(SWITCH.format("(SELECT nextval('first_sequence'))"), [("one",)],
          control=SWITCH.format("nextval('first_sequence')")),
     Case(UNUSED_OUTPUT.format("(SELECT nextval('second_sequence') WHERE n > 0)"), [("3",), ("4",)],
          control=UNUSED_OUTPUT.format("nextval('second_sequence')"))],
    setup="CREATE SEQUENCE first_sequence; CREATE SEQUENCE second_sequence")
