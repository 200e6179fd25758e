#!/usr/bin/python3
"""CREATE INDEX CONCURRENTLY and a writer that waits for its session's advisory lock wait for each other forever.

Usage: concurrent_index_deadlock_is_not_detected.py BINARY [control]. The control omits CONCURRENTLY.
"""
from concurrent.futures import ThreadPoolExecutor, wait

from cases.support.sql_sessions import run_case, run_statement, start_cluster

TIMEOUT_SECONDS = 15


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster, ThreadPoolExecutor(2) as executor:
        migrator, writer = cluster.open_connection(), cluster.open_connection()
        migrator.execute("CREATE TABLE entries (id int PRIMARY KEY, amount int); SELECT pg_advisory_lock(1)")
        for connection in (migrator, writer):
            connection.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
        writer.execute("BEGIN; INSERT INTO entries VALUES (1, 1)")
        option = "" if is_control else "CONCURRENTLY"
        build = executor.submit(run_statement, migrator, f"CREATE INDEX {option} ON entries (amount)")
        wait([build], timeout=0.5)
        lock_request = executor.submit(run_statement, writer, "SELECT pg_advisory_xact_lock(1)")
        results = [str(build.result()), str(lock_request.result())]
    if not any("40P01" in result or "deadlock" in result for result in results):
        return f"expected one 40P01 within {TIMEOUT_SECONDS} s, got {results}"
    return None


run_case(find_fault)
