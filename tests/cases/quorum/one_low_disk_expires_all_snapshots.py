#!/usr/bin/python3
"""One node of six that is near its disk reserve ends every snapshot after about 2 s (72000).

Usage: one_low_disk_expires_all_snapshots.py BINARY [control]     (root; imports tests/cases/quorum/harness.py)
The control does not fill the disk. AVAILABLE_MIB sets the free space of that node, whose reserve is 100 MiB.
"""
import concurrent.futures
import os
import threading
import time

from harness import Cluster, SetupError, print_log, psycopg, run_case

NODE = "storage-a1"
AVAILABLE_MIB = int(os.environ.get("AVAILABLE_MIB", "110"))
SNAPSHOT_SECONDS = 15
ROW_COUNT = 4096
ROWS_PER_UPDATE = 32
# The short max_redo_age makes the other nodes materialize every 2 s instead of every 60 s.
SETTINGS = ("storage.max_redo_age=2s", "server.max_spin_duration=0us", "storage.max_spin_duration=0us")


def update_rows(cluster, stop_event):
    """Overwrites about 0.6 MiB a second. Returns the number of commits, and raises on any refusal."""
    commit_count = 0
    with cluster.open_connection() as connection:
        while not stop_event.wait(0.05):
            first_id = commit_count * ROWS_PER_UPDATE % ROW_COUNT
            connection.execute("UPDATE bulk_rows SET body = %s WHERE id >= %s AND id < %s",
                               (os.urandom(512).hex(), first_id, first_id + ROWS_PER_UPDATE))
            commit_count += 1
    return commit_count


def read_old_snapshot(dsn):
    """Returns the error of a scan in a snapshot that is SNAPSHOT_SECONDS old, or None."""
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        connection.execute("SELECT count(*) FROM commits")
        time.sleep(SNAPSHOT_SECONDS)
        try:
            row_count = connection.execute("SELECT count(body) FROM bulk_rows").fetchone()[0]
        except psycopg.Error as error:
            if error.sqlstate != "72000":
                raise
            return f"{error.sqlstate} {error}"
    if row_count != ROW_COUNT:
        raise SetupError(f"expected row_count={ROW_COUNT}, got {row_count}")
    return None


def find_fault(is_control):
    with Cluster(nodes_per_site=2, replica_count=1, settings=SETTINGS) as cluster:
        cluster.mount_small_disks([NODE])
        cluster.load_rows(ROW_COUNT // 1024)
        # The scan must read its pages from the storage nodes, so the replica starts with an empty cache.
        replica = next(server["name"] for server in cluster.get_status()["servers"] if server["role"] == "replica")
        cluster.run_local("stop", replica)
        cluster.run_local("start", replica)
        cluster.run_command("status", "--wait", "30")
        dsn = cluster.run_command("local", "dsn", "--server", replica).stdout.strip()
        if not is_control:
            cluster.fill_disk(NODE, AVAILABLE_MIB)
        time.sleep(4)
        stop_event = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            future = executor.submit(update_rows, cluster, stop_event)
            try:
                cluster.print_status()
                error = read_old_snapshot(dsn)
            finally:
                stop_event.set()
            print_log(f"commit_count={future.result()} refusal_count=0")
        cluster.print_status()
        print(*cluster.search_logs(NODE, "level is now"), sep="\n")
        return error and f"expected a snapshot of {SNAPSHOT_SECONDS} s to be readable, got {error}"


run_case(find_fault)
