#!/usr/bin/python3
"""A proxied transaction that sends a statement every 20 ms gets FATAL 25P03 after the writer was paused.

Usage: proxied_session_gets_false_idle_timeout.py BINARY [control]. The control connects directly, with the same pause.
"""
import concurrent.futures
import os
import signal
import time

from psycopg.conninfo import conninfo_to_dict

import harness

SESSION_COUNT = 4
TIMEOUT_MS = 3000
PAUSE_DURATION_S = 3.5


def run_transaction(connection):
    """Returns the SQLSTATE that ended the transaction, and the longest time between a reply and the next request."""
    connection.run_query(f"BEGIN; SET idle_in_transaction_session_timeout = {TIMEOUT_MS}")
    deadline, reply_time, max_idle_s = time.monotonic() + 2 * PAUSE_DURATION_S, time.monotonic(), 0
    while time.monotonic() < deadline:
        time.sleep(0.02)
        connection.send_messages(harness.encode_query("SELECT 1"))
        max_idle_s = max(max_idle_s, time.monotonic() - reply_time)
        while (message := connection.read_message())[0] != b"Z":
            if message[0] == b"E":
                return message[1].split(b"\0C")[1][:5].decode(), max_idle_s
        reply_time = time.monotonic()
    connection.run_query("COMMIT")
    return None, max_idle_s


def check_idle_timeout(cluster, is_control):
    dsn = cluster.format_dsn(*([] if is_control else ["--proxy"]))
    connections = [harness.Connection(conninfo_to_dict(dsn)) for _ in range(SESSION_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
        results = executor.map(run_transaction, connections)
        time.sleep(0.5)
        os.kill(cluster.get_pid(), signal.SIGSTOP)
        time.sleep(PAUSE_DURATION_S)
        os.kill(cluster.get_pid(), signal.SIGCONT)
        sqlstates, idle_durations = zip(*results)
    print(f"sqlstates={sqlstates} max_idle_ms={max(idle_durations) * 1000:.0f}")
    if max(idle_durations) * 1000 > TIMEOUT_MS / 2:
        raise RuntimeError(f"a client was idle for over {TIMEOUT_MS / 2} ms")
    if any(sqlstates):
        raise harness.Fault("every transaction to commit", sqlstates)


harness.run_case(check_idle_timeout, proxy_count=1)
