#!/usr/bin/python3
"""While an idle replica is paused, its held redo makes the nodes low on space, and updates fail with 53100.

Usage: silent_replica_fills_disks_and_refuses_writes.py BINARY [control]. Needs root.
The control does not pause the replica. The load overwrites a table of 10 MB, on disks of DISK_MIB.
"""
import collections
import concurrent.futures
import os
import time

import psycopg

from harness import NODES, Fault, check_setup, insert_rows, print_log, run_case

REPLICA = "server-b1"
DISK_MIB = 512
ROW_COUNT = 10_000
BODY_BYTES = 1000
ROWS_PER_UPDATE = 100
SESSION_COUNT = 4
LOAD_BYTES_PER_SECOND = 10_000_000
DURATION_SECONDS = 70


def run_updates(cluster, session_index, start_time):
    """Returns the second and the SQLSTATE, or None, of each UPDATE."""
    connection = cluster.open_connection()
    period = SESSION_COUNT * ROWS_PER_UPDATE * BODY_BYTES / LOAD_BYTES_PER_SECOND
    outcomes = []
    while (update_time := time.monotonic()) < start_time + DURATION_SECONDS:
        first_id = (len(outcomes) * SESSION_COUNT + session_index) * ROWS_PER_UPDATE % ROW_COUNT
        sqlstate = None
        try:
            connection.execute("UPDATE accounts SET body = %s WHERE id >= %s AND id < %s",
                               (os.urandom(BODY_BYTES), first_id, first_id + ROWS_PER_UPDATE))
        except psycopg.errors.DiskFull as error:
            sqlstate = error.sqlstate
        outcomes.append((int(update_time - start_time), sqlstate))
        time.sleep(max(0, update_time + period - time.monotonic()))
    return outcomes


def pause_replica(cluster, _):
    cluster.run_command("local", "pause", REPLICA)


def check_writes(cluster, is_control, hold_read_point=pause_replica):
    settings = ["storage.redo_memory=512MiB", "storage.page_cache_size=16MiB", "storage.retained_wal_size=16MiB",
                "server.session_thread_count=2", "server.network_thread_count=1", "server.read_thread_count=1"]
    cluster.run_command("local", "up", "--nodes-per-site", "2", "--replicas", "1", "--proxies", "0", "--segments", "1",
                        "--cache-size", "128MiB", "--timeout", "90",
                        *(part for setting in settings for part in ("--set", setting)))
    cluster.dsn = cluster.format_dsn("--server", "server-a1")
    cluster.mount_disks(NODES, f"size={DISK_MIB}m")
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, body bytea)")
    insert_rows(connection, "accounts", range(ROW_COUNT), BODY_BYTES)
    cluster.print_disks("before the load", NODES[:1])
    if not is_control:
        hold_read_point(cluster, connection)
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
        futures = [executor.submit(run_updates, cluster, index, start_time) for index in range(SESSION_COUNT)]
        time.sleep(45)
        cluster.print_disks("after 45 s", NODES[:1])
        print_log(cluster.get_status_text().splitlines()[0])
        outcomes = [outcome for future in futures for outcome in future.result()]
    counts = collections.Counter(sqlstate for _, sqlstate in outcomes)
    refusal_seconds = sorted({second for second, sqlstate in outcomes if sqlstate})
    print_log(f"commit_count={counts[None]} refusal_count={counts['53100']} refusal_seconds={refusal_seconds}")
    if refusal_seconds:
        raise Fault(f"53100 in {len(refusal_seconds)} of {DURATION_SECONDS} seconds")
    check_setup(counts[None] * ROWS_PER_UPDATE * BODY_BYTES > DISK_MIB * 600_000, "the load wrote too little redo")


if __name__ == "__main__":
    run_case(check_writes, needs_mounts=True)
