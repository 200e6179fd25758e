#!/usr/bin/python3
"""Sixteen idle transactions whose snapshots have expired keep every new snapshot from being pinned.

Usage: expired_snapshots_prevent_pinning.py BINARY [control]
16 sessions stay idle in a transaction beyond `max_snapshot_age`, so no snapshot is pinned. A new snapshot is then read
after updates that exceed `redo_memory`, long before its own `max_snapshot_age`. The control has 15 idle sessions.
"""
# xfail: known issue
import os
import time

from cases.support.script import Fault, check_setup, print_log, require_condition
from cases.support.sql_sessions import copy_rows, run_case, run_statement, start_cluster

ROW_COUNT = 20_000
MAX_SNAPSHOT_SECONDS = 30
BEGIN_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT note FROM accounts WHERE id = 0"
SETTINGS = {"storage.redo_memory": "8MiB", "storage.max_redo_age": "1s", "volume.initial_segment_count": 1,
            "server.max_snapshot_age": f"{MAX_SNAPSHOT_SECONDS}s"}


def find_fault(binary, is_control):
    with start_cluster(binary, cache_size="8MiB", settings=SETTINGS) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, note text, padding text)")
        copy_rows(connection, "accounts", ROW_COUNT, lambda row_id: f"{row_id}\told\t{'x' * 1500}\n", 500)
        idle_sessions = [cluster.open_connection() for _ in range(15 if is_control else 16)]
        for session in idle_sessions:
            session.execute(BEGIN_SNAPSHOT)
            connection.execute("UPDATE accounts SET padding = %s WHERE id = 0", (os.urandom(8).hex(),))
        time.sleep(MAX_SNAPSHOT_SECONDS + 2)

        snapshot, start_time = cluster.open_connection(), time.monotonic()
        snapshot.execute(BEGIN_SNAPSHOT)
        for _ in range(3):
            for first_id in range(0, ROW_COUNT, 500):
                connection.execute("UPDATE accounts SET note = %s WHERE id >= %s AND id < %s",
                                   (os.urandom(75).hex(), first_id, first_id + 500))
        nodes = cluster.list_names("storage")
        require_condition("the materialization of the oldest updates", lambda: all(
            cluster.get_metrics(node)["hexad_storage_backlog_bytes"] < 7 << 20 for node in nodes), 20)
        result = run_statement(snapshot, "SELECT count(*) FROM accounts WHERE note = 'old'")
        age = time.monotonic() - start_time
        print_log(f"age={age:.1f} s result={result}",
                  f"pinned_bytes={cluster.get_metrics(nodes[0])['hexad_storage_pinned_page_bytes']:.0f}")
        check_setup(age < MAX_SNAPSHOT_SECONDS, "the updates took longer than max_snapshot_age")
        if result != [(ROW_COUNT,)]:
            raise Fault([(ROW_COUNT,)], f"{result}, at an age of {age:.1f} s")


run_case(find_fault)
