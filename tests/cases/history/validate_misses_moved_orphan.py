#!/usr/bin/python3
"""VALIDATE CONSTRAINT must fail on a row without a parent, even if that row's primary key changes during the scan.

The control changes the key before the validation.
"""
# xfail: known issue
import threading
import time

from cases.support.script import check_setup, print_log
from cases.support.sql_sessions import run_case, run_statement, start_cluster

VALIDATE = "ALTER TABLE entries VALIDATE CONSTRAINT entries_account"
MOVE = "UPDATE entries SET id = 0 WHERE id = 2000000000"
BATCH_ROW_COUNT = 100000
MIN_SCAN_SECONDS = 1.5


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster, cluster.open_connection() as first, cluster.open_connection() as second:
        first.execute("""CREATE TABLE accounts (id int PRIMARY KEY);
            INSERT INTO accounts SELECT generate_series(0, 999);
            CREATE TABLE entries (id int PRIMARY KEY, account_id int); INSERT INTO entries VALUES (2000000000, -1);
            ALTER TABLE entries ADD CONSTRAINT entries_account FOREIGN KEY (account_id)
                REFERENCES accounts NOT VALID""")
        row_count, scan_seconds = 0, 0.0
        while scan_seconds < MIN_SCAN_SECONDS and row_count < 10_000_000:
            for _ in range(3):
                first.execute("INSERT INTO entries SELECT n, n % 1000 "
                              f"FROM generate_series({row_count + 1}, {row_count + BATCH_ROW_COUNT}) n")
                row_count += BATCH_ROW_COUNT
            start_time = time.monotonic()
            result = run_statement(first, VALIDATE)
            scan_seconds = time.monotonic() - start_time
            check_setup(result.startswith("23503"), f"expected 23503 before the update, got {result}")
        print_log(f"row_count={row_count} scan_seconds={scan_seconds:.2f}")
        update = threading.Timer(0 if is_control else scan_seconds / 4, second.execute, [MOVE])
        update.start()
        if is_control:
            update.join()
        result = run_statement(first, VALIDATE)
        update.join()
        orphans = run_statement(first, "SELECT * FROM entries WHERE account_id = -1")
        return None if result.startswith("23503") else f"expected 23503, got {result!r} with the orphans {orphans}"


if __name__ == "__main__":
    run_case(find_fault)
