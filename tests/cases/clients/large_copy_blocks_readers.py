#!/usr/bin/python3
"""A large COPY FROM waits for every transaction that has read its table, and blocks new readers meanwhile.

The control loads too few rows to rebuild the table.
"""
# xfail: known issue
import threading

from cases.clients import harness

COPY_TIMEOUT_S = 20


def find_fault(binary, is_control):
    with harness.start_cluster(binary) as cluster:
        loader, report, reader = (cluster.open_connection() for _ in range(3))
        loader.execute("CREATE TABLE imports (id int PRIMARY KEY, memo text); INSERT INTO imports VALUES (-1, 'old')")
        report.execute("BEGIN; SELECT count(*) FROM imports")
        row_count = 1000 if is_control else 120_000
        thread = threading.Thread(daemon=True, target=harness.copy_rows, args=(
            loader, "imports", row_count, lambda index: f"{index * 7919 % 1_000_003}\t{'x' * 100}\n", row_count))
        thread.start()
        query = f"SELECT count(*) FROM pg_stat_activity WHERE blocking_pid = {report.info.backend_pid}"
        if not harness.wait_until(lambda: not thread.is_alive() or reader.execute(query).fetchone()[0], COPY_TIMEOUT_S):
            raise harness.SetupError(f"expected COPY to finish or to wait within {COPY_TIMEOUT_S} s")
        reader.execute("SET lock_timeout = '3s'")
        result = harness.run_statement(reader, "SELECT memo FROM imports WHERE id = -1")
        is_copy_waiting = thread.is_alive()
        report.execute("COMMIT")
        thread.join(COPY_TIMEOUT_S)
    if is_copy_waiting or result != [("old",)]:
        return f"expected a finished COPY and [('old',)], got is_copy_waiting={is_copy_waiting} and {result}"
    return None


harness.run_case(find_fault)
