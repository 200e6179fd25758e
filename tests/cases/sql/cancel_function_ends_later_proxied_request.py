#!/usr/bin/python3
"""pg_cancel_backend of an idle proxied session ends a statement that is sent 200 ms later, if the thread is busy.

Usage: cancel_function_ends_later_proxied_request.py BINARY [control]. The control omits the large INSERT.
"""
import time

from psycopg.conninfo import conninfo_to_dict

from harness import Cluster, Connection, Fault, encode_query, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
SESSION_COUNT = 8
REQUEST_DELAY_S = 0.2


def check_cancellation(cluster: Cluster, is_control: bool) -> None:
    options = conninfo_to_dict(cluster.format_dsn("--proxy"))
    # Direct connections alternate between the two threads, so no administrator shares the loader's.
    direct_sessions = [cluster.open_connection() for _ in range(2 * SESSION_COUNT)]
    loader, administrators = direct_sessions[0], direct_sessions[1::2]
    sessions = [Connection(options) for _ in range(SESSION_COUNT)]
    loader.run_query("CREATE TABLE imports (id int)")
    cancelled_count = 0
    # Each row count is a new query shape, so each INSERT is parsed.
    for row_count in range(240_000, 240_005):
        insert = "INSERT INTO imports VALUES " + ",".join(f"({index})" for index in range(row_count))
        loader.send_messages(encode_query("SELECT 1" if is_control else insert))
        time.sleep(0.05)
        for administrator, session in zip(administrators, sessions):
            administrator.send_messages(encode_query(f"SELECT pg_cancel_backend({session.pid})"))
        time.sleep(REQUEST_DELAY_S)
        for session in sessions:
            session.send_messages(encode_query("SELECT pg_sleep(0.02)"))
        sqlstates = [session.read_result(check=False).sqlstate for session in sessions]
        for connection in (loader, *administrators):
            connection.read_result()
        print(f"sqlstates={sqlstates}")
        cancelled_count += sqlstates.count("57014")
    if cancelled_count:
        raise Fault("no effect on a request sent after pg_cancel_backend", f"57014 for {cancelled_count} statements")


run_case(check_cancellation, settings=SETTINGS, proxy_count=1)
