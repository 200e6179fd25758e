#!/usr/bin/python3
"""A returning node cannot catch up until it has finished a paced materialization, which the transfer then supersedes.

Usage: paced_job_delays_catch_up.py BINARY [control]
One row of each of 350,000 pages is updated, which starts a materialization. One node is killed during it, and returns
under a load of 20 commits a second, after its peers have materialized further. The control kills it before the updates,
so it has more to fetch, but no backlog.
"""
# xfail: known issue
import os
import threading
import time

from cases.support.script import Fault, print_log, require_condition
from cases.support.sql_sessions import copy_rows, run_case, start_cluster

ROWS_PER_PAGE = 4
ROW_COUNT = 350_000 * ROWS_PER_PAGE
NODE = "storage-a1"
CATCH_UP_TIMEOUT_SECONDS = 120
SETTINGS = {"storage.redo_memory": "44MiB", "storage.max_redo_age": "3s", "storage.retained_wal_size": "0B",
            "volume.initial_segment_count": 1}


def run_light_load(cluster, stop_event):
    with cluster.open_connection() as connection:
        while not stop_event.wait(0.05):
            connection.execute("UPDATE counters SET total = total + 1")


def find_fault(binary, is_control):
    with start_cluster(binary, cache_size="256MiB", settings=SETTINGS) as cluster:
        peers = [node for node in cluster.list_names("storage") if node != NODE]

        def wait_until_materialized(nodes):
            require_condition("an empty backlog", lambda: all(
                cluster.get_metrics(node)["hexad_storage_backlog_bytes"] < 1000 for node in nodes))

        connection = cluster.open_connection()
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, note text, padding text)")
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        connection.execute("CREATE TABLE counters (id int PRIMARY KEY, total bigint)")
        connection.execute("INSERT INTO counters VALUES (0, 0)")
        copy_rows(connection, "accounts", ROW_COUNT, lambda row_id: f"{row_id}\t{'0' * 32}\t{'x' * 1800}\n", 1000)
        wait_until_materialized([NODE, *peers])
        print_log("loaded")
        if is_control:
            cluster.run_local("kill", NODE)
        for first_id in range(0, ROW_COUNT, 4000):
            connection.execute(f"UPDATE accounts SET note = '{os.urandom(16).hex()}' WHERE id >= {first_id} "
                               f"AND id < {first_id + 4000} AND id % {ROWS_PER_PAGE} = 0")
        if not is_control:
            cluster.run_local("kill", NODE)
        # Moves the peers to later WAL files.
        copy_rows(connection, "documents", 8000, lambda row_id: f"{row_id}\t{os.urandom(700).hex()}\n", 500)
        wait_until_materialized(peers)

        stop_event = threading.Event()
        load = threading.Thread(target=run_light_load, args=(cluster, stop_event), daemon=True)
        load.start()
        cluster.run_local("start", NODE)
        start_time = time.monotonic()
        is_healthy = cluster.is_healthy(CATCH_UP_TIMEOUT_SECONDS)
        metrics = cluster.get_metrics(NODE)
        summary = ", ".join(f"{name}={metrics['hexad_storage_' + name]:.0f}"
                            for name in ("backlog_bytes", "transfer_bytes_total", "page_writes_total"))
        print_log(f"is_healthy={is_healthy} after {time.monotonic() - start_time:.1f} s: {summary}")
        print_log(cluster.get_status_text())
        stop_event.set()
        load.join()
        if not is_healthy:
            raise Fault(f"six caught-up copies within {CATCH_UP_TIMEOUT_SECONDS} s", summary)


run_case(find_fault)
