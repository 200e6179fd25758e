#!/usr/bin/python3
"""min and max of equal `character` values return the last, with its padding. PostgreSQL and 013aaca return the first.

Usage: min_max_of_bpchar_returns_last_equal.py BINARY [control]. The control gives both values the same padding.
"""
from harness import Fault, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]


def check_extremes(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE codes (id int PRIMARY KEY, code bpchar)")
    session.run_query(f"INSERT INTO codes VALUES (1, 'a'), (2, '{'a' if is_control else 'a  '}')")
    rows = session.run_query("SELECT min(code), max(code) FROM codes").rows
    if rows != [("a", "a")]:
        raise Fault([("a", "a")], rows)


run_case(check_extremes, settings=SETTINGS)
