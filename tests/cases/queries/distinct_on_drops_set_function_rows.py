#!/usr/bin/python3
"""DISTINCT ON with ORDER BY keeps only the first row of a set-returning function in the select list.

Usage: distinct_on_drops_set_function_rows.py BINARY [control]. The control calls the function in an outer query.
"""
# xfail: known issue
from query_cases import Case, check_cases

check_cases(
    [Case("SELECT DISTINCT ON (account) account, unnest(tags) FROM versions ORDER BY account, version DESC",
          [("1", "b"), ("1", "c")],
          control="SELECT account, unnest(tags) FROM "
                  "(SELECT DISTINCT ON (account) account, tags FROM versions ORDER BY account, version DESC) x")],
    setup="CREATE TABLE versions (account int, version int, tags text[]);"
          "INSERT INTO versions VALUES (1, 1, '{a}'), (1, 2, '{b,c}'), (2, 1, '{outdated}'), (2, 2, '{}')")
