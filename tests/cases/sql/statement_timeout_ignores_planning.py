#!/usr/bin/python3
"""statement_timeout does not count parsing and planning, so an UPDATE commits long after it has expired.

Usage: statement_timeout_ignores_planning.py BINARY [control]. The control spends the time in the execution.
"""
import time

from harness import Fault, run_case

TIMEOUT_MS = 100


def check_timeout(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE accounts (id int PRIMARY KEY, branch int, balance int)")
    session.run_query("INSERT INTO accounts VALUES (1, 1, 0)")
    session.run_query(f"SET statement_timeout = {TIMEOUT_MS}")
    condition = "pg_sleep(1) IS NOT NULL" if is_control else f"branch IN ({','.join(map(str, range(450_000)))})"
    start_time = time.monotonic()
    result = session.run_query(f"UPDATE accounts SET balance = 1 WHERE {condition}", check=False)
    duration_ms = (time.monotonic() - start_time) * 1000
    print(f"tags={result.tags} sqlstate={result.sqlstate} duration_ms={duration_ms:.0f}")
    if result.sqlstate is None and duration_ms > 3 * TIMEOUT_MS:
        raise Fault(f"57014 with statement_timeout={TIMEOUT_MS}", f"{result.tags} after {duration_ms:.0f} ms")


run_case(check_timeout)
