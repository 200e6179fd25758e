#!/usr/bin/python3
"""A cancel request during the large commit of executemany(returning=True) leaves psycopg 3 in pipeline mode.

Usage: cancel_of_large_commit_breaks_psycopg_connection.py BINARY [control]. The control updates one row.
"""
import threading
import time

import psycopg

from harness import Cluster, Fault, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
ATTEMPT_COUNT = 8
CANCEL_DELAY_S = 0.01
# As docs/clients.md states, a longer commit is cancelled even if it does not wait.
MAX_DEFERRAL_S = 5


def check_cancellation(cluster: Cluster, is_control: bool) -> None:
    dsn, monitor = cluster.format_dsn(), cluster.open_connection()
    monitor.run_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE INDEX ON accounts (balance)")
    for first_id in range(0, 200_000, 50_000):
        values = ",".join(f"({index},{index})" for index in range(first_id, first_id + 50_000))
        monitor.run_query(f"INSERT INTO accounts VALUES {values}")
    query = "UPDATE accounts SET balance = balance + %s" + (" WHERE id = 0" if is_control else "")
    unusable_count = 0
    for _ in range(ATTEMPT_COUNT):
        connection = psycopg.connect(dsn, autocommit=True)
        timer = threading.Timer(CANCEL_DELAY_S, connection.cancel)
        commit_start_time = time.monotonic()
        try:
            with connection.pipeline():
                connection.cursor().executemany(query, [[1]], returning=True)
                commit_start_time = time.monotonic()
                timer.start()
        except psycopg.Error as error:
            print(repr(error))
        timer.join()
        print(f"commit_duration_s={(duration_s := time.monotonic() - commit_start_time):.2f}")
        unusable_count += duration_s < MAX_DEFERRAL_S and connection.pgconn.pipeline_status != 0
        connection.close()
    if unusable_count:
        raise Fault("success or 57014, and a usable connection", f"{unusable_count} connections left in pipeline mode")


run_case(check_cancellation, settings=SETTINGS)
