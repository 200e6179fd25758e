#!/usr/bin/python3
"""A simple query on a replica must not fail because a schema change arrives between its planning and its execution.

The control sends the same query to the writer.
"""
# xfail: known issue
import concurrent.futures
import time

from cases.support.script import print_log
from cases.support.sql_sessions import run_case, run_statement, start_cluster

# A table has at most 1,600 columns, with the dropped ones.
CHANGE_COUNT = 1500
TIMEOUT_SECONDS = 40


def change_columns(connection):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for _ in range(CHANGE_COUNT):
        connection.execute("ALTER TABLE accounts ADD COLUMN note text")
        connection.execute("ALTER TABLE accounts DROP COLUMN note")
        if time.monotonic() > deadline:
            break


def find_fault(binary, is_control):
    with start_cluster(binary, replica_count=1) as cluster, cluster.open_connection() as writer:
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
        lsn = writer.execute("SELECT hexad_last_commit_lsn()").fetchone()[0]
        reader = cluster.open_connection(server=None if is_control else "server-b1", prepare_threshold=None)
        reader.execute(f"SELECT hexad_wait_for_lsn({lsn})")
        results = []
        with concurrent.futures.ThreadPoolExecutor() as executor:
            changes = executor.submit(change_columns, writer)
            while not changes.done():
                results.append(run_statement(reader, "SELECT * FROM accounts"))
            changes.result()
        errors = [result for result in results if isinstance(result, str)]
        print_log(f"query_count={len(results)} error_count={len(errors)}")
        return f"expected no error, got {len(errors)}, such as {errors[0]}" if errors else None


if __name__ == "__main__":
    run_case(find_fault)
