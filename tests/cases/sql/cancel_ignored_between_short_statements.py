#!/usr/bin/python3
"""A cancel request that arrives during a query string of short statements is discarded, and the string commits.

Usage: cancel_ignored_between_short_statements.py BINARY [control]. The control cancels one long statement instead.
The results (100 MB) exceed the socket buffers and are read only after the cancel, so the request is still running then.
"""
import time

from harness import Fault, encode_query, run_case

ROW_COUNT = 10_000
OUTPUTS = ", ".join(["body"] * 10)


def check_cancel(cluster, is_control):
    client, administrator = cluster.open_connection(), cluster.open_connection()
    client.run_query("CREATE TABLE documents (id int PRIMARY KEY, body text); CREATE TABLE markers (method text)")
    for start in range(0, ROW_COUNT, 1000):
        client.run_query(
            "INSERT INTO documents VALUES " + ",".join(f"({key}, '{'x' * 1000}')" for key in range(start, start + 1000))
        )
    reads = (
        f"SELECT {OUTPUTS} FROM documents;"
        if is_control
        else "".join(f"SELECT {OUTPUTS} FROM documents WHERE id = {key};" for key in range(ROW_COUNT))
    )
    methods = {
        "CancelRequest": client.send_cancel_request,
        "pg_cancel_backend": lambda: administrator.run_query(f"SELECT pg_cancel_backend({client.pid})"),
    }
    failures = []
    for method, send_cancel in methods.items():
        client.send_messages(encode_query(f"INSERT INTO markers VALUES ('{method}');" + reads))
        while client.read_message()[0] != b"D":
            pass
        time.sleep(0.5)
        send_cancel()
        time.sleep(0.5)
        result = client.read_result(check=False)
        committed_count = int(administrator.get_value(f"SELECT count(*) FROM markers WHERE method = '{method}'"))
        outcome = (
            f"{method}: sqlstate={result.sqlstate} row_count={len(result.rows) + 1} committed_count={committed_count}"
        )
        print(outcome)
        if (result.sqlstate, committed_count) != ("57014", 0):
            failures.append(outcome)
    if failures:
        raise Fault("57014 and a rollback", "; ".join(failures))


run_case(check_cancel)
