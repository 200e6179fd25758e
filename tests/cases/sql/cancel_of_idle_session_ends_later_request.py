#!/usr/bin/python3
"""A cancel request for an idle session ends a statement that the client sends 200 ms later, if the thread is busy.

Usage: cancel_of_idle_session_ends_later_request.py BINARY [control]
The control omits the other session's large INSERT.
"""
import concurrent.futures
import time

from harness import Fault, encode_query, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
SESSION_COUNT = 6
REQUEST_DELAY_S = 0.2


def check_cancellation(cluster, is_control):
    loader = cluster.open_connection()
    sessions = [cluster.open_connection() for _ in range(SESSION_COUNT)]
    loader.run_query("CREATE TABLE payments (id int); CREATE TABLE imports (id int)")
    cancelled_count = 0
    # Each row count is a new query shape, so each INSERT is parsed.
    for row_count in range(240_000, 240_005):
        insert = "INSERT INTO imports VALUES " + ",".join(f"({index})" for index in range(row_count))
        loader.send_messages(encode_query("SELECT 1" if is_control else insert))
        time.sleep(0.05)
        with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
            # Each session has read its last reply. A timer thread sends the cancel request too late.
            requests = [executor.submit(session.send_cancel_request) for session in sessions]
            time.sleep(REQUEST_DELAY_S)
            for session in sessions:
                session.send_messages(encode_query("INSERT INTO payments VALUES (1)"))
            for request in requests:
                request.result()
        sqlstates = [session.read_result(check=False).sqlstate for session in sessions]
        loader.read_result()
        print(f"sqlstates={sqlstates}")
        cancelled_count += sqlstates.count("57014")
    if cancelled_count:
        raise Fault("no effect on a request sent after the cancel request", f"57014 for {cancelled_count} INSERTs")


run_case(check_cancellation, settings=SETTINGS)
