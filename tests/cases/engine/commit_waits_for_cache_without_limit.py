#!/usr/bin/python3
"""A commit within the size limit waits over 30 s for the cache, behind commits that exceed the limit.

The control rolls the oversized transactions back instead of committing them.
"""
import concurrent.futures
import time

import harness

LEAF_COUNT = 30_000
ROWS_PER_LEAF = 16
OVERSIZED_COMMIT_COUNT = 12
VALID_COMMIT_COUNT = 4
VALID_COMMIT_LEAF_COUNT = 1000
# The documented 30 s, and a tolerance.
MAX_DURATION_S = 40
TIMEOUT_S = 75


def end_transaction(connection, command):
    start_time = time.monotonic()
    result = harness.run_statement(connection, command)
    return round(time.monotonic() - start_time, 1), result


def begin_deletion(cluster, condition):
    connection = cluster.open_connection()
    connection.execute(f"BEGIN; DELETE FROM events WHERE {condition}")
    return connection


def find_fault(binary, is_control):
    executor = concurrent.futures.ThreadPoolExecutor(OVERSIZED_COMMIT_COUNT + VALID_COMMIT_COUNT)
    with harness.start_cluster(binary, cache_size="16MiB") as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE events (id int PRIMARY KEY, padding text)")
        harness.copy_rows(
            connection, "events", LEAF_COUNT * ROWS_PER_LEAF, lambda index: f"{index}\t{'x' * 480}\n", 8000
        )
        oversized_connections = [
            begin_deletion(cluster, f"id % {ROWS_PER_LEAF} = {index + 1}") for index in range(OVERSIZED_COMMIT_COUNT)
        ]
        id_count = VALID_COMMIT_LEAF_COUNT * ROWS_PER_LEAF
        valid_connections = [
            begin_deletion(cluster, f"id % {ROWS_PER_LEAF} = 0 AND id >= {start} AND id < {start + id_count}")
            for start in range(0, VALID_COMMIT_COUNT * id_count, id_count)
        ]
        for connection in oversized_connections:
            executor.submit(end_transaction, connection, "ROLLBACK" if is_control else "COMMIT")
        time.sleep(5)
        futures = [executor.submit(end_transaction, connection, "COMMIT") for connection in valid_connections]
        concurrent.futures.wait(futures, TIMEOUT_S)
        results = [future.result() if future.done() else (TIMEOUT_S, "no reply") for future in futures]
    print(f"seconds and results of the valid commits: {results}")
    duration_s, result = max(results)
    if duration_s > MAX_DURATION_S:
        return f"expected COMMIT or an error within 30 s, got {result} after {duration_s} s"
    return None


harness.run_case(find_fault)
