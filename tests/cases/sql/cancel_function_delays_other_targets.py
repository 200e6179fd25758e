#!/usr/bin/python3
"""pg_cancel_backend over pg_stat_activity waits for one target's busy thread, and its other targets commit meanwhile.

Usage: cancel_function_delays_other_targets.py BINARY [control]. The control omits the large INSERT.
"""
import time

from psycopg.conninfo import conninfo_to_dict

from harness import Cluster, Connection, Fault, encode_query, run_case, wait_until

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
SESSION_COUNT = 8
BLOCKED_SESSIONS = "FROM pg_stat_activity WHERE blocking_pid IS NOT NULL"


def check_cancellation(cluster: Cluster, is_control: bool) -> None:
    options = conninfo_to_dict(cluster.format_dsn("--proxy"))
    # Direct connections alternate between the two threads.
    loader, administrator, monitor, holder = [cluster.open_connection() for _ in range(4)]
    sessions = [Connection(options) for _ in range(SESSION_COUNT)]
    loader.run_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE imports (id int); "
                     "INSERT INTO accounts VALUES " + ",".join(f"({index}, 0)" for index in range(SESSION_COUNT)))
    commit_count = 0
    # Each row count is a new query shape, so each INSERT is parsed.
    for row_count in range(240_000, 240_005):
        insert = "INSERT INTO imports VALUES " + ",".join(f"({index})" for index in range(row_count))
        holder.run_query("BEGIN; SELECT * FROM accounts FOR UPDATE")
        for index, session in enumerate(sessions):
            session.send_messages(encode_query(f"UPDATE accounts SET balance = balance + 1 WHERE id = {index}"))
        if not wait_until(lambda: int(monitor.get_value(f"SELECT count(*) {BLOCKED_SESSIONS}")) == SESSION_COUNT):
            raise RuntimeError("the UPDATEs did not wait for their locks")
        loader.send_messages(encode_query("SELECT 1" if is_control else insert))
        time.sleep(0.05)
        administrator.send_messages(encode_query(f"SELECT pg_cancel_backend(pid) {BLOCKED_SESSIONS}"))
        time.sleep(0.2)
        holder.run_query("ROLLBACK")
        sqlstates = [session.read_result(check=False).sqlstate for session in sessions]
        print(f"true_count={administrator.read_result().rows.count(('t',))} sqlstates={sqlstates}")
        loader.read_result()
        commit_count += sqlstates.count(None)
    if commit_count:
        raise Fault("57014 for every UPDATE", f"{commit_count} commits")


run_case(check_cancellation, settings=SETTINGS, proxy_count=1)
