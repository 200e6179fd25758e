#!/usr/bin/python3
"""A replica is paused for 9 s during a failover to a server that has just started, and its snapshot expires.

Usage: cold_successor_expires_replica_snapshot.py BINARY [control]
In the control, the successor is a replica that has followed the writer.
"""
# xfail: known issue
import time

import psycopg

from cases.support.local_cluster import LocalCluster, format_up_arguments
from cases.support.script import print_log, require_condition, run_case

PAUSE_SECONDS = 9
ROW_COUNT = 20_000
# With this, the nodes materialize within the pause.
SETTINGS = ("storage.max_redo_age=1s", "storage.redo_memory=256MiB", "server.session_thread_count=2")


def find_fault(is_control):
    arguments = format_up_arguments(SETTINGS, nodes_per_site=2, replicas=2, proxies=0, cache_size="64MiB")
    with LocalCluster(arguments) as cluster:
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)")
            with connection.cursor().copy("COPY accounts FROM STDIN") as copy:
                copy.write("".join(f"{row_id}\t1\n" for row_id in range(ROW_COUNT)))
        # The restart empties the replica's cache.
        cluster.run_local("kill", "server-c1", *([] if is_control else ["server-b1"]))
        cluster.run_local("start", "server-c1")
        report = cluster.open_connection("server-c1", timeout=30)
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT balance FROM accounts WHERE id = 0")
        time.sleep(1)

        cluster.run_local("pause", "server-c1")
        resume_time = time.monotonic() + PAUSE_SECONDS
        cluster.run_local("kill", "server-a1")
        if not is_control:
            cluster.run_local("start", "server-b1")
        require_condition("an update on the successor", lambda: cluster.try_statement(
            "UPDATE accounts SET balance = 2", server="server-b1") == f"UPDATE {ROW_COUNT}", PAUSE_SECONDS - 3)
        time.sleep(max(0, resume_time - time.monotonic()))
        cluster.run_local("resume", "server-c1")
        time.sleep(1)
        try:
            result = report.execute("SELECT sum(balance) FROM accounts").fetchone()[0]
        except psycopg.Error as error:
            result = f"{error.sqlstate} {error}"
        print_log(f"sum={result}")
        return None if result == ROW_COUNT else f"expected the sum {ROW_COUNT}, got {result}"


run_case(find_fault)
