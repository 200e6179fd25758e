#!/usr/bin/python3
"""A cancel request is discarded if another session occupies the thread, and the cancelled UPDATE later commits.

Usage: cancel_lost_while_thread_is_busy.py BINARY [control]. The control omits the other session's large INSERT.
"""
import concurrent.futures
import time

from harness import Fault, encode_query, run_case

SESSION_COUNT = 6


def check_cancellation(cluster, is_control):
    holder, loader = cluster.open_connection(), cluster.open_connection()
    sessions = [cluster.open_connection() for _ in range(SESSION_COUNT)]
    holder.run_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE imports (id int)")
    holder.run_query("INSERT INTO accounts VALUES (1, 0)")
    # Each row count is a new query shape, so each INSERT is parsed.
    for row_count in (240_000, 240_001, 240_002):
        holder.run_query("BEGIN; SELECT * FROM accounts WHERE id = 1 FOR UPDATE")
        insert = "INSERT INTO imports VALUES " + ",".join(f"({index})" for index in range(row_count))
        loader.send_messages(encode_query("SELECT 1" if is_control else insert))
        time.sleep(0.05)
        for session in sessions:
            session.send_messages(encode_query("UPDATE accounts SET balance = balance + 1 WHERE id = 1"))
        time.sleep(0.2)
        with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
            list(executor.map(lambda session: session.send_cancel_request(), sessions))
        loader.read_result()
        time.sleep(3)
        holder.run_query("COMMIT")
        sqlstates = [session.read_result(check=False).sqlstate for session in sessions]
        balance = holder.get_value("SELECT balance FROM accounts")
        print(f"sqlstates={sqlstates} balance={balance}")
        if balance != "0":
            raise Fault(f"57014 for all {SESSION_COUNT} UPDATEs and balance=0", f"balance={balance}")


run_case(check_cancellation)
