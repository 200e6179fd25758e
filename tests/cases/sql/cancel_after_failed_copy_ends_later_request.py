#!/usr/bin/python3
"""After a failed COPY, a completed cancel request ends the session's next statement, if the thread is busy.

Usage: cancel_after_failed_copy_ends_later_request.py BINARY [control]. The control omits the large INSERT.
"""
import time

from psycopg.conninfo import conninfo_to_dict

from harness import Cluster, Connection, Fault, encode_message, encode_query, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
SESSION_COUNT = 4
COPY_MESSAGES = encode_message(b"d", b"invalid\n") + encode_message(b"d", b"1\n") * 2000 + encode_message(b"c")
# A client's output buffer. It ends inside a CopyData message.
BUFFER_BYTES = 8192


def check_cancellation(cluster: Cluster, is_control: bool) -> None:
    loader = cluster.open_connection()
    loader.run_query("CREATE TABLE payments (id int); CREATE TABLE imports (id int)")
    cancelled_count = 0
    # Each row count is a new query shape, so each INSERT is parsed.
    for row_count, arguments in enumerate([[], ["--proxy"]] * 3, 240_000):
        options = conninfo_to_dict(cluster.format_dsn(*arguments))
        sessions = [Connection(options) for _ in range(SESSION_COUNT)]
        for session in sessions:
            session.send_messages(encode_query("COPY payments FROM STDIN"))
            session.read_message()
            session.send_messages(COPY_MESSAGES[:BUFFER_BYTES])
            if session.read_result(check=False).sqlstate != "22P02":
                raise RuntimeError("the COPY did not fail with 22P02")
        insert = "INSERT INTO imports VALUES " + ",".join(f"({index})" for index in range(row_count))
        loader.send_messages(encode_query("SELECT 1" if is_control else insert))
        time.sleep(0.1)
        for session in sessions:
            session.send_messages(COPY_MESSAGES[BUFFER_BYTES:])
        time.sleep(0.05)
        for session in sessions:
            session.send_cancel_request()
            session.send_messages(encode_query("INSERT INTO payments VALUES (1)"))
        sqlstates = [session.read_result(check=False).sqlstate for session in sessions]
        loader.read_result()
        print(f"arguments={arguments} sqlstates={sqlstates}")
        cancelled_count += sqlstates.count("57014")
    if cancelled_count:
        raise Fault("no effect on a request sent after the cancel connection closed",
                    f"57014 for {cancelled_count} INSERTs")


run_case(check_cancellation, settings=SETTINGS, proxy_count=1)
