#!/usr/bin/python3
"""No memory limit counts the parse trees and plans of unnamed statements that wait for a row lock.

Usage: running_unnamed_statement_is_uncharged.py BINARY [control]. The control sends short statements.
"""
import select

from harness import Fault, encode_query, get_rss_mib, run_case, wait_until

SETTINGS = ["server.work_memory=16MiB", "server.total_work_memory=64MiB", "server.max_spin_duration=0us",
            "storage.max_spin_duration=0us"]
# Four times total_work_memory.
MAX_GROWTH_MIB = 256
MAX_SESSION_COUNT = 100


def check_memory(cluster, is_control):
    holder, monitor = cluster.open_connection(), cluster.open_connection()
    holder.run_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)")
    holder.run_query("BEGIN; SELECT * FROM accounts FOR UPDATE")
    items = ",".join(map(str, range(10 if is_control else 50_000)))
    initial_mib = get_rss_mib(cluster.get_pid())
    sessions = []
    while len(sessions) < MAX_SESSION_COUNT:
        session = cluster.open_connection()
        sessions.append(session)
        session.send_messages(encode_query(f"UPDATE accounts SET balance = 1 WHERE balance IN ({items})"))
        query = f"SELECT count(*) FROM pg_stat_activity WHERE pid = {session.pid} AND {cluster.lock_wait_condition}"
        if not wait_until(lambda: monitor.get_value(query) == "1" or select.select([session.socket], [], [], 0)[0], 60):
            raise RuntimeError(f"session {session.pid} neither waited for the lock nor failed")
        if (growth_mib := get_rss_mib(cluster.get_pid()) - initial_mib) > MAX_GROWTH_MIB:
            raise Fault(f"an RSS growth of at most {MAX_GROWTH_MIB} MiB",
                        f"session_count={len(sessions)} growth_mib={growth_mib}")


run_case(check_memory, settings=SETTINGS)
