#!/usr/bin/python3
"""FOR UPDATE NOWAIT fails with 55P03 while other sessions only repeat ON CONFLICT DO NOTHING on a secondary unique key.

Usage: nowait_fails_on_unique_key_conflict.py BINARY [control]. Imports tests/cases/sql/harness.py.
In the control the conflict is on the primary key, which 2577d93 fixed.
"""
import concurrent.futures
import threading
import time

from harness import Fault, run_case

DURATION_S = 20
OTHER_SESSION_COUNT = 3
STATEMENTS_PER_QUERY = 50


def repeat_query(connection, text, stop_event):
    while not stop_event.is_set():
        connection.run_query(text)


def check_nowait(cluster, is_control):
    connection = cluster.open_connection()
    connection.run_query("CREATE TABLE payments (id int PRIMARY KEY, idempotency_key int UNIQUE);"
                         "INSERT INTO payments VALUES (1, 7)")
    statement = ("INSERT INTO payments VALUES (1, 7) ON CONFLICT (id) DO NOTHING;" if is_control
                 else "INSERT INTO payments VALUES (2, 7) ON CONFLICT (idempotency_key) DO NOTHING;")
    stop_event = threading.Event()
    executor = concurrent.futures.ThreadPoolExecutor(OTHER_SESSION_COUNT)
    futures = [executor.submit(repeat_query, cluster.open_connection(), statement * STATEMENTS_PER_QUERY, stop_event)
               for _ in range(OTHER_SESSION_COUNT)]
    deadline = time.monotonic() + DURATION_S
    attempt_count, sqlstate = 0, None
    try:
        while sqlstate is None and time.monotonic() < deadline:
            attempt_count += 1
            sqlstate = connection.run_query("SELECT * FROM payments WHERE id = 1 FOR UPDATE NOWAIT", False).sqlstate
    finally:
        stop_event.set()
    for future in futures:
        future.result()
    print(f"{attempt_count} attempts")
    if sqlstate:
        raise Fault("one row from every NOWAIT", f"{sqlstate} at attempt {attempt_count}")


run_case(check_nowait, settings=["server.session_thread_count=3"])
