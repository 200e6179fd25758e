#!/usr/bin/python3
"""The constraint \\Y matches between the bytes of one character, so invalid UTF-8 is stored.

Usage: regex_splits_multibyte_character.py BINARY [control]. The control's text is ASCII.
"""
# xfail: known issue
from query_cases import Case, check_cases

STATEMENT = r"INSERT INTO names SELECT regexp_replace('{}', '\Y', '|'); SELECT name FROM names"

check_cases([Case(STATEMENT.format("aéa"), [("aéa",)], control=STATEMENT.format("a-a"), control_expected=[("a-a",)],
                  allowed_sqlstates=("0A000",))],
            setup="CREATE TABLE names (name text)")
