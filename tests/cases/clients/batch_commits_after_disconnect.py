#!/usr/bin/python3
"""A pipeline of short statements keeps running, and commits, after its client has disconnected.

The transaction takes 6 s, and the client disconnects after 0.5 s. The control spends the 6 s in one statement.
"""
import time

import psycopg

import harness

BATCH_DURATION_S = 6


def run_abandoned_batch(dsn, observer, row_id, statement_count):
    """Returns whether the row was committed, and how long the backend outlived its client."""
    connection = psycopg.connect(dsn, autocommit=True)
    backend_id = connection.info.backend_pid
    sleeps = [f"SELECT pg_sleep({BATCH_DURATION_S / statement_count})"] * statement_count
    connection.pgconn.enter_pipeline_mode()
    for text in ["BEGIN", f"INSERT INTO payments VALUES ({row_id})", *sleeps, "COMMIT"]:
        connection.pgconn.send_query_params(text.encode(), None)
    connection.pgconn.pipeline_sync()
    if not harness.wait_until(lambda: connection.pgconn.flush() == 0, 2):
        raise harness.SetupError("the pipeline was not sent within 2 s")
    time.sleep(0.5)
    connection.close()
    close_time = time.monotonic()
    query = f"SELECT pid FROM pg_stat_activity WHERE pid = {backend_id}"
    harness.wait_until(lambda: not observer.execute(query).fetchall(), 3 * BATCH_DURATION_S)
    duration_s = time.monotonic() - close_time
    time.sleep(0.5)
    return bool(observer.execute(f"SELECT id FROM payments WHERE id = {row_id}").fetchall()), duration_s


def find_fault(binary, is_control):
    faults = []
    with harness.start_cluster(binary) as cluster:
        observer = cluster.open_connection()
        observer.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        for row_id, (route, dsn) in enumerate(
            {"direct": cluster.format_dsn(), "proxy": cluster.format_dsn("--proxy")}.items()
        ):
            is_committed, duration_s = run_abandoned_batch(dsn, observer, row_id, 1 if is_control else 120)
            print(f"{route}: is_committed={is_committed}, the backend ended {duration_s:.1f} s after the disconnection")
            if is_committed:
                faults.append(f"a commit {duration_s:.1f} s after it ({route})")
    return f"expected a rollback at the disconnection, got {' and '.join(faults)}" if faults else None


harness.run_case(find_fault)
