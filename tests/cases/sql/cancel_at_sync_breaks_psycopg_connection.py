#!/usr/bin/python3
"""A cancel request that fails the commit at Sync leaves a psycopg 3.1 connection unusable after executemany.

Usage: cancel_at_sync_breaks_psycopg_connection.py BINARY [control]. The control cancels after executemany returns.
"""
import collections
import logging
import os
import random
import threading

import psycopg

from harness import Cluster, Fault, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
# For each value of `returning`. If that is true, the driver reads all results before it sends Sync.
ATTEMPT_COUNT = 2500
BATCH_ROW_COUNT = 50
MAX_CANCEL_DELAY_S = 0.004


def check_cancellation(cluster: Cluster, is_control: bool) -> None:
    logging.disable(logging.WARNING)
    cluster.open_connection().run_query("CREATE TABLE payments (id bigint)")
    dsn = os.environ.get("REFERENCE_DSN") or cluster.format_dsn()
    connection = psycopg.connect(dsn, autocommit=True)
    result_counts: collections.Counter[str] = collections.Counter()
    unusable_count = 0
    for is_returning in [False, True] * ATTEMPT_COUNT:
        timer = threading.Timer(random.random() * MAX_CANCEL_DELAY_S, connection.cancel)
        if not is_control:
            timer.start()
        result = "success"
        try:
            connection.cursor().executemany("INSERT INTO payments VALUES (%s)", [[1]] * BATCH_ROW_COUNT,
                                            returning=is_returning)
        except (psycopg.Error, IndexError) as error:
            result = getattr(error, "sqlstate", None) or repr(error)
        if is_control:
            timer.start()
        timer.join()
        result_counts[result] += 1
        if result not in ("success", "57014"):
            unusable_count += connection.pgconn.pipeline_status != psycopg.pq.PipelineStatus.OFF
            connection.close()
            connection = psycopg.connect(dsn, autocommit=True)
    print(dict(result_counts))
    if unusable_count:
        raise Fault("success or 57014, and a usable connection", f"{unusable_count} connections left in pipeline mode")
    expected_count = result_counts["success"] * BATCH_ROW_COUNT
    if (row_count := int(cluster.open_connection().get_value("SELECT count(*) FROM payments"))) != expected_count:
        raise Fault(f"the {expected_count} rows of the successful batches", f"{row_count} rows")


run_case(check_cancellation, settings=SETTINGS)
