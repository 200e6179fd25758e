#!/usr/bin/python3
"""Idle snapshots delay and then block commits, because a node stores each snapshot's pages in a pass of its own.

Usage: pinned_snapshots_block_commits.py BINARY [control]
64 clients update 24,000 random rows a second. 15 sessions each take a REPEATABLE READ snapshot, and stay idle.
The control runs the same load without the snapshots.
"""
# xfail: known issue
import collections
import os
import random
import threading
import time

import psycopg

from cases.support.script import Fault, print_log
from cases.support.sql_sessions import copy_rows, run_case, start_cluster

ROW_COUNT = 400_000
SNAPSHOT_COUNT = 15
CLIENT_COUNT = 64
ROWS_PER_COMMIT = 300
ROWS_PER_SECOND = 24_000
LOAD_SECONDS = 50
MAX_COMMIT_SECONDS = 2
SETTINGS = {"storage.redo_memory": "16MiB", "volume.initial_segment_count": 1, "storage.max_spin_duration": "0us"}


def run_client(cluster, client_index, start_time, results):
    """Updates only its own rows, at a fixed rate. Appends (start time, duration, SQLSTATE or None) to `results`."""
    period = CLIENT_COUNT * ROWS_PER_COMMIT / ROWS_PER_SECOND
    next_time = start_time + period * client_index / CLIENT_COUNT
    connection = cluster.open_connection(timeout=60)
    while next_time < start_time + LOAD_SECONDS:
        time.sleep(max(0, next_time - time.monotonic()))
        row_ids = ",".join(map(str, random.sample(range(client_index, ROW_COUNT, CLIENT_COUNT), ROWS_PER_COMMIT)))
        commit_start_time, sqlstate = time.monotonic(), None
        try:
            connection.execute(f"UPDATE accounts SET note = '{os.urandom(16).hex()}' WHERE id IN ({row_ids})",
                               prepare=False)
        except psycopg.Error as error:
            sqlstate = error.sqlstate or "disconnected"
        results.append((commit_start_time - start_time, time.monotonic() - commit_start_time, sqlstate))
        if connection.closed:
            connection = cluster.open_connection(timeout=60)
        next_time = max(next_time + period, time.monotonic())


def find_fault(binary, is_control):
    with start_cluster(binary, cache_size="1536MiB", settings=SETTINGS) as cluster:
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, note text, padding text)")
            copy_rows(connection, "accounts", ROW_COUNT, lambda row_id: f"{row_id}\t{'0' * 32}\t{'x' * 1800}\n", 1000)
        results, start_time = [], time.monotonic() + 3
        clients = [threading.Thread(target=run_client, args=(cluster, index, start_time, results), daemon=True)
                   for index in range(CLIENT_COUNT)]
        for client in clients:
            client.start()
        time.sleep(8)
        snapshots = [cluster.open_connection() for _ in range(0 if is_control else SNAPSHOT_COUNT)]
        for snapshot in snapshots:
            snapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT note FROM accounts WHERE id = 0")
            time.sleep(0.05)
        for client in clients:
            client.join()
        for begin in range(0, LOAD_SECONDS, 5):
            interval = [result for result in results if begin <= result[0] < begin + 5]
            commit_count = sum(not result[2] for result in interval)
            print_log(f"from {begin} s: rows_per_second={commit_count * ROWS_PER_COMMIT // 5}",
                      f"max_commit_seconds={max((result[1] for result in interval), default=0):.2f}",
                      dict(collections.Counter(result[2] for result in interval if result[2])))
        print_log("pinned_mib", cluster.get_metrics("storage-a1")["hexad_storage_pinned_page_bytes"] // 2**20)
        max_seconds = max(result[1] for result in results)
        errors = collections.Counter(result[2] for result in results if result[2])
        if errors or max_seconds > MAX_COMMIT_SECONDS:
            raise Fault(f"no error and no commit over {MAX_COMMIT_SECONDS} s",
                        f"max_commit_seconds={max_seconds:.1f} errors={dict(errors)}")


run_case(find_fault)
