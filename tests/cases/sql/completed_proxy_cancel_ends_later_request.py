#!/usr/bin/python3
"""The proxy closes a cancel connection after 2 s of a writer's pause, and the cancel then ends the next request.

Usage: completed_proxy_cancel_ends_later_request.py BINARY [control]. The control omits the pause.
"""
import concurrent.futures
import os
import signal
import time

from psycopg.conninfo import conninfo_to_dict

from harness import Connection, Fault, encode_query, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
SESSION_COUNT = 60


def check_cancellation(cluster, is_control):
    options = conninfo_to_dict(cluster.format_dsn("--proxy"))
    sessions = [Connection(options) for _ in range(SESSION_COUNT)]
    sessions[0].run_query("CREATE TABLE payments (id int)")
    cancelled_count = 0
    for _ in range(2):
        if not is_control:
            os.kill(cluster.get_pid(), signal.SIGSTOP)
        with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
            list(executor.map(Connection.send_cancel_request, sessions))
        for session in sessions:
            session.send_messages(encode_query("SELECT pg_sleep(0.1); INSERT INTO payments VALUES (1)"))
        time.sleep(0.2)
        os.kill(cluster.get_pid(), signal.SIGCONT)
        cancelled_count += [session.read_result(check=False).sqlstate for session in sessions].count("57014")
    if cancelled_count:
        raise Fault("no effect after the cancel connection has closed", f"57014 for {cancelled_count} requests")


run_case(check_cancellation, settings=SETTINGS, proxy_count=1)
