#!/usr/bin/python3
"""With ORDER BY and LIMIT 1, pg_terminate_backend in the select list runs for rows that the query does not return.

Usage: terminate_with_limit_ends_all_sessions.py BINARY [control]. The control has no ORDER BY.
"""
import time

from harness import Fault, run_case

CONNECTION_COUNT = 10


def check_terminate_with_limit(cluster, is_control):
    administrator = cluster.open_connection()
    connections = [cluster.open_connection() for _ in range(CONNECTION_COUNT)]
    for connection in connections:
        connection.run_query("SET application_name = 'pool'")
    order = "" if is_control else "ORDER BY backend_start"
    result = administrator.run_query(
        f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'pool' {order} LIMIT 1"
    )
    time.sleep(1)
    closed_count = sum(not connection.is_open() for connection in connections)
    print(f"rows={result.rows} closed_count={closed_count}")
    if closed_count != 1:
        raise Fault(
            f"1 of {CONNECTION_COUNT} connections terminated", f"{closed_count}, with row_count={len(result.rows)}"
        )


run_case(check_terminate_with_limit)
