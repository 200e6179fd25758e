#!/usr/bin/python3
"""Rare names and escapes give other rows or another SQLSTATE than in PostgreSQL 15.

Usage: name_resolution_differences.py BINARY [control]. The control runs the usual forms.
"""
# xfail: known issue
import functools

from harness import run_case
from unlisted_sql_differences import SETTINGS, check_statements

EXPECTED_RESULTS: dict[str, object] = {
    "SET LOCAL search_path = information_schema, public; SELECT count(*) > 0 FROM tables": [("t",)],
    "SET LOCAL search_path = pg_catalog, public; SELECT current_schema()": [("pg_catalog",)],
    "SELECT public.item.id FROM items item": "42P01",
    "CREATE TABLE bounds (xmin int)": "42701",
    r"SELECT E'\u12'": "22025",
}

run_case(functools.partial(check_statements, expected_results=EXPECTED_RESULTS), settings=SETTINGS)
