#!/usr/bin/python3
"""CURRENT_TIMESTAMP(p) and LOCALTIMESTAMP(p) use the precision of an earlier query that differs only in p.

Usage: timestamp_precision_from_cached_statement.py BINARY [control]. The control uses a new connection for each query.
"""
from harness import Fault, run_case


def check_precision(cluster, is_control):
    connection = cluster.open_connection()
    expected, actual = {}, {}
    for function, type_name, precisions in (
        ("CURRENT_TIMESTAMP", "timestamptz", (0, 6)),
        ("LOCALTIMESTAMP", "timestamp", (6, 0)),
    ):
        for precision in precisions:
            if is_control:
                connection = cluster.open_connection()
            call = f"{function}({precision})"
            value, expected_value = connection.run_query(f"SELECT {call}, now()::{type_name}({precision})").rows[0]
            print(f"{call} = {value}")
            if value != expected_value:
                expected[call], actual[call] = expected_value, value
    if actual:
        raise Fault(expected, actual)


run_case(check_precision)
