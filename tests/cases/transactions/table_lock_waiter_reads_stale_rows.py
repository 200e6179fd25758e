#!/usr/bin/python3
"""A statement that waited for LOCK TABLE reads the table without the holder's commit, and writes what follows from it.

Usage: table_lock_waiter_reads_stale_rows.py BINARY [control]. The control's statement reads FOR UPDATE.
"""
from concurrent.futures import ThreadPoolExecutor

from cases.support.script import require_condition
from cases.support.sql_sessions import run_case, start_cluster

ROUND_COUNT = 10
INSERT_IF_OPEN = "INSERT INTO entries SELECT id, 50 FROM periods WHERE id = {} AND NOT is_closed"
COUNT_WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE blocking_pid IS NOT NULL"


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster, ThreadPoolExecutor(1) as executor:
        holder, waiter, monitor = (cluster.open_connection() for _ in range(3))
        holder.execute("CREATE TABLE periods (id int PRIMARY KEY, is_closed bool);"
                       "CREATE TABLE entries (period int, amount int)")
        for period in range(ROUND_COUNT):
            holder.execute(f"INSERT INTO periods VALUES ({period}, false)")
            holder.execute(f"BEGIN; LOCK TABLE periods; UPDATE periods SET is_closed = true WHERE id = {period}")
            statement = INSERT_IF_OPEN.format(period) + (" FOR UPDATE" if is_control else "")
            insertion = executor.submit(waiter.execute, statement)
            require_condition("a session that waits for the lock", lambda: monitor.execute(COUNT_WAITERS).fetchone()[0])
            holder.execute("COMMIT")
            insertion.result()
        entry_count = holder.execute("SELECT count(*) FROM entries").fetchone()[0]
    if entry_count:
        return f"{entry_count} of {ROUND_COUNT} statements inserted into a period that the lock's holder had closed"
    return None


run_case(find_fault)
