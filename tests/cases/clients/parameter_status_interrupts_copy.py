#!/usr/bin/python3
"""A COPY FROM that waits for a lock gets a ParameterStatus, after which Go's lib/pq abandons the connection.

The control's COPY does not wait.
"""
import threading

from cases.sql import harness

LOCK_DURATION_S = 4


def check_case(cluster, is_control):
    loader, holder = cluster.open_connection(), cluster.open_connection()
    holder.run_query("CREATE TABLE entries (id int PRIMARY KEY, memo text)")
    holder.run_query(f"BEGIN; INSERT INTO entries VALUES ({-1 if is_control else 0})")
    threading.Timer(0 if is_control else LOCK_DURATION_S, holder.run_query, ["ROLLBACK"]).start()
    loader.send_messages(harness.encode_query("COPY entries FROM STDIN"))
    kinds = loader.read_message()[0]
    loader.send_messages(*(harness.encode_message(b"d", f"{index}\t{'x' * 100}\n".encode()) for index in range(5000)),
                         harness.encode_message(b"c"))
    while not kinds.endswith(b"Z"):
        kinds += loader.read_message()[0]
    # lib/pq ignores a NoticeResponse.
    if kinds.replace(b"N", b"") != b"GCZ":
        raise harness.Fault("the message types b'GCZ'", kinds)


harness.run_case(check_case)
