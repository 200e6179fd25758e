#!/usr/bin/python3
"""A WHERE condition is evaluated for a row that another condition excludes, and fails where PostgreSQL returns rows.

Usage: filter_order_fails_valid_query.py BINARY [control]. In the control, no cast or division can fail.
"""
from harness import Cluster, Fault, encode_bind, encode_execute, encode_parse, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]


def check_filter_order(cluster: Cluster, is_control: bool) -> None:
    session = cluster.open_connection()
    text, divisor = ("7", "7") if is_control else ("any", "0")
    session.run_query("CREATE TABLE attributes (id int PRIMARY KEY, kind text, value text, divisor int)")
    session.run_query(f"INSERT INTO attributes VALUES (1, 'name', '{text}', {divisor}), (2, 'age', '30', 2)")
    queries: list[tuple[str, list[str], list[tuple[str]]]] = [
        # The guard comes first, but the index key is computed before it.
        ("$1 <> 'any' AND id = $1::int", [text], []),
        ("$1 <> 0 AND id = 100 / $1", [divisor], []),
        # The guard comes last, and PostgreSQL evaluates it first because it costs less.
        ("value::int > 18 AND kind = 'age'", [], [("2",)]),
        ("10 / divisor > 1 AND divisor <> 0", [], [("2",)]),
    ]
    failures = []
    for condition, parameters, expected_rows in queries:
        result = session.run_messages(encode_parse("", f"SELECT id FROM attributes WHERE {condition}"),
                                      encode_bind("", "", parameters), encode_execute(""), check=False)
        if result.sqlstate or result.rows != expected_rows:
            failures.append((condition, result.sqlstate or result.rows))
    if failures:
        raise Fault("PostgreSQL's rows for each condition", failures)


run_case(check_filter_order, settings=SETTINGS)
