#!/usr/bin/python3
"""A cancellation must end exactly one request that was sent just before it, and none that is sent just after it.

Usage: cancel_races_with_adjacent_request.py BINARY [control]. The control omits the other session's large INSERTs.
"""
import concurrent.futures
import itertools
import socket
import ssl
import struct
import threading
import time

from psycopg.conninfo import conninfo_to_dict

from harness import Connection, Fault, encode_query, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
DURATION_S = 5


def send_encrypted_cancel_request(session):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with socket.create_connection(session.address, timeout=30) as plain_socket:
        plain_socket.sendall(struct.pack("!ii", 8, 80877103))
        plain_socket.recv(1)
        with context.wrap_socket(plain_socket) as tls_socket:
            tls_socket.sendall(struct.pack("!ii", 16, 80877102) + session.cancel_key)
            try:
                tls_socket.recv(1)
            except ssl.SSLError:
                pass  # The server sends no close_notify.


def run_large_inserts(loader, stop_event):
    # Each row count is a new query shape, so each INSERT is parsed.
    for row_count in itertools.count(50_000):
        if stop_event.wait(0.05):
            return
        loader.run_query("INSERT INTO imports VALUES " + ",".join(f"({index})" for index in range(row_count)))


def run_trials(options, method):
    session, administrator = Connection(options), Connection(options)
    send_cancel = {"plain": session.send_cancel_request, "tls": lambda: send_encrypted_cancel_request(session),
                   "function": lambda: administrator.run_query(f"SELECT pg_cancel_backend({session.pid})")}[method]
    deadline = time.monotonic() + DURATION_S
    trial_count = 0
    while time.monotonic() < deadline:
        session.send_messages(encode_query("SELECT pg_sleep(20)"))
        session.send_messages(encode_query("SELECT pg_sleep(0.001)"))
        # A proxy does not order the requests of two sessions.
        time.sleep(0.3 if method == "function" else 0)
        send_cancel()
        sqlstates = [session.read_result(check=False).sqlstate for _ in range(2)]
        send_cancel()
        sqlstates.append(session.run_query("SELECT pg_sleep(0.001)", check=False).sqlstate)
        if sqlstates != ["57014", None, None]:
            raise Fault("57014 for the first request only", f"{sqlstates} with method={method}")
        trial_count += 1
    return trial_count


def check_cancellation(cluster, is_control):
    cluster.open_connection().run_query("CREATE TABLE imports (id int)")
    for arguments in ([], ["--proxy"]):
        options = conninfo_to_dict(cluster.format_dsn(*arguments))
        stop_event = threading.Event()
        if is_control:
            stop_event.set()
        with concurrent.futures.ThreadPoolExecutor(7) as executor:
            load = executor.submit(run_large_inserts, Connection(options), stop_event)
            try:
                trials = [executor.submit(run_trials, options, method) for method in ("plain", "tls", "function") * 2]
                print(f"arguments={arguments} trial_counts={[trial.result() for trial in trials]}")
            finally:
                stop_event.set()
            load.result()


run_case(check_cancellation, settings=SETTINGS, proxy_count=1)
