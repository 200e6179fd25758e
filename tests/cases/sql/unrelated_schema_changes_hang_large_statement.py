#!/usr/bin/python3
"""While other sessions truncate their own staging tables, a multi-row INSERT into another table is planned again
without end. It ignores statement_timeout and cancel requests, and blocks every session of its thread.

Usage: unrelated_schema_changes_hang_large_statement.py BINARY [control].
The control empties the staging tables with DELETE instead of TRUNCATE.
"""
import concurrent.futures
import threading
import time

from harness import Fault, run_case

ROW_COUNT = 30_000
STAGING_SESSION_COUNT = 4
BYSTANDER_COUNT = 8
# An attempt can succeed in a gap between the schema changes, so the INSERT is repeated for this long.
ATTEMPT_PERIOD_S = 40
QUERY_INTERVAL_S = 0.025
STATEMENT_TIMEOUT_S = 8
CANCEL_DELAY_S = 10
MAX_DURATION_S = 18


def repeat_query(connection, text, stop_event):
    """Returns the longest duration of `text` in seconds."""
    max_duration = 0
    while not stop_event.is_set():
        start_time = time.monotonic()
        connection.run_query(text)
        max_duration = max(max_duration, time.monotonic() - start_time)
        time.sleep(QUERY_INTERVAL_S)
    return max_duration


def check_insert_duration(cluster, is_control):
    executor = concurrent.futures.ThreadPoolExecutor(STAGING_SESSION_COUNT + BYSTANDER_COUNT + 2)
    stop_event = threading.Event()
    loader = cluster.open_connection()
    loader.run_query("CREATE TABLE entries (id int, account int, note text, amount numeric(12,2), posted timestamptz)")
    loader.run_query(f"SET statement_timeout = '{STATEMENT_TIMEOUT_S}s'")
    insert_text = "INSERT INTO entries VALUES " + ",".join(
        f"({index}, 1, 'abc', 1.25, '2024-01-01 10:00:00+00')" for index in range(ROW_COUNT))
    staging_connections = [cluster.open_connection() for _ in range(STAGING_SESSION_COUNT)]
    bystanders = [cluster.open_connection() for _ in range(BYSTANDER_COUNT)]
    command = "DELETE FROM" if is_control else "TRUNCATE"
    for index, connection in enumerate(staging_connections):
        connection.run_query(f"CREATE TABLE staging_{index} (id int)")
        text = f"{command} staging_{index}; INSERT INTO staging_{index} VALUES (1)"
        executor.submit(repeat_query, connection, text, stop_event)
    bystander_futures = [executor.submit(repeat_query, connection, "SELECT 1", stop_event) for connection in bystanders]

    try:
        deadline = time.monotonic() + ATTEMPT_PERIOD_S
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            insert_future = executor.submit(loader.run_query, insert_text, False)
            if not concurrent.futures.wait([insert_future], CANCEL_DELAY_S).done:
                executor.submit(loader.send_cancel_request)
            is_finished = bool(concurrent.futures.wait([insert_future], MAX_DURATION_S - CANCEL_DELAY_S).done)
            if not is_finished:
                stop_event.set()
            result = insert_future.result()
            print(f"INSERT: {result.sqlstate or result.tags} after {time.monotonic() - start_time:.1f} s")
            if not is_finished or result.sqlstate:
                break
    finally:
        stop_event.set()
    max_durations = [round(future.result(), 1) for future in bystander_futures]
    print(f"longest SELECT 1 of each other session, in seconds: {max_durations}")
    expected = f"INSERT 0 {ROW_COUNT} within statement_timeout={STATEMENT_TIMEOUT_S} s"
    if not is_finished:
        raise Fault(expected, f"no reply for {MAX_DURATION_S} s, until the other sessions stopped")
    if result.sqlstate:
        raise Fault(expected, result.sqlstate)


run_case(check_insert_duration, settings=["server.session_thread_count=3"])
