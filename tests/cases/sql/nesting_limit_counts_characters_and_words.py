#!/usr/bin/python3
"""A chain of fewer than 400 operators gets 54001, because each column name and each operator character is a level.

Usage: NAME.py BINARY [control]. The control's chains have 20 terms. Imports tests/cases/sql/harness.py.
"""
from harness import Fault, run_case


def check_chains(cluster, is_control):
    connection = cluster.open_connection()
    term_count = 20 if is_control else 70
    columns = [f"c{index}" for index in range(term_count)]
    connection.run_query(f"CREATE TABLE t (id int PRIMARY KEY, {', '.join(f'{name} text' for name in columns)})")
    connection.run_query("INSERT INTO t (id) VALUES (1)")
    expressions = {
        "CSV line": " || ',' || ".join(f"coalesce({name}, '')" for name in columns),
        "casts": " || ".join(["id::text"] * term_count),
        "sum": " + ".join(["id"] * 3 * term_count),
    }
    failures = []
    for name, expression in expressions.items():
        result = connection.run_query(f"SELECT {expression} FROM t", check=False)
        if result.sqlstate:
            failures.append(f"{name}: {result.sqlstate} {result.message}")
    if failures:
        raise Fault("a row for each chain of at most 209 operators", "; ".join(failures))


run_case(check_chains)
