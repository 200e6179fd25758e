#!/usr/bin/python3
"""A constant that the grammar generates is replaced by a later literal that the grammar has consumed.

Usage: shared_parse_tree_misreads_literal.py BINARY [control]. The control omits the precisions.
"""
# xfail: known issue
from query_cases import Case, check_cases

INSERT = "INSERT INTO holds SELECT age::interval day, {} FROM payments RETURNING duration"

check_cases(
    [Case(INSERT.format("current_timestamp(3)"), [("2 mons 3 days",)], control=INSERT.format("current_timestamp")),
     Case("SELECT extract(epoch FROM current_timestamp(0)) > 0", [("t",)],
          control="SELECT extract(epoch FROM current_timestamp) > 0"),
     Case("SELECT extract(day FROM age)::float(53) FROM payments", [("3",)],
          control="SELECT extract(day FROM age)::float FROM payments")],
    setup="CREATE TABLE payments (age interval); INSERT INTO payments VALUES ('2 mons 3 days 04:05:06');"
          "CREATE TABLE holds (duration interval, created timestamptz)")
