#!/usr/bin/python3
"""Planning a window with many keys takes quadratic time, without a check for interrupts.

Usage: planning_of_long_key_list_ignores_timeout.py BINARY [control]. The control has 100 keys instead of 100,000.
Do not set REFERENCE_DSN: PostgreSQL 15 also ignores the timeout while it parses this statement.
"""
# xfail: known issue
from query_cases import Fault, measure_duration, run_case

MAX_DURATION_S = 6


def check_timeout(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE items (a int); SET statement_timeout = '500ms'")
    keys = ", ".join(f"a + {value}" for value in range(100 if is_control else 100_000))
    result, duration_s = measure_duration(session, f"SELECT rank() OVER (ORDER BY {keys}) FROM items")
    if duration_s > MAX_DURATION_S:
        raise Fault(f"a result or an error within {MAX_DURATION_S} s", f"{result} after {duration_s:.1f} s")


run_case(check_timeout)
