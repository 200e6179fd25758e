#!/usr/bin/python3
"""A commit that changes more leaves than the cache holds reads them about 16 times, and ignores a cancel request.

The control sends the same request during a long statement of the same transaction, before COMMIT.
"""
import concurrent.futures
import time

import harness

LEAF_COUNT = 30_000
ROWS_PER_LEAF = 8
MAX_CANCEL_DURATION_S = 3
TIMEOUT_S = 90


def find_fault(binary, is_control):
    executor = concurrent.futures.ThreadPoolExecutor(1)
    with harness.start_cluster(binary, cache_size="16MiB") as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE events (id int PRIMARY KEY, padding text)")
        harness.copy_rows(
            connection, "events", LEAF_COUNT * ROWS_PER_LEAF, lambda index: f"{index}\t{'x' * 950}\n", 4000
        )
        connection.execute(f"BEGIN; DELETE FROM events WHERE id % {ROWS_PER_LEAF} = 0")
        initial_load_count = harness.sum_server_metric(cluster, "hexad_engine_page_loads_total")
        future = executor.submit(harness.run_statement, connection, "SELECT pg_sleep(20)" if is_control else "COMMIT")
        time.sleep(0.3)
        connection.cancel()
        cancel_time = time.monotonic()
        concurrent.futures.wait([future], TIMEOUT_S)
        duration_s = time.monotonic() - cancel_time
        result = future.result() if future.done() else "no reply"
        load_count = harness.sum_server_metric(cluster, "hexad_engine_page_loads_total") - initial_load_count
    summary = f"'{result}' after {duration_s:.1f} s and {load_count:.0f} page loads"
    print(summary)
    if duration_s > MAX_CANCEL_DURATION_S:
        return f"expected 54000 or 57014 within {MAX_CANCEL_DURATION_S} s of the cancel request, got {summary}"
    return None


harness.run_case(find_fault)
