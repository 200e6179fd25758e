#!/usr/bin/python3
"""A site that returns while a snapshot is open fetches more redo than it has space to materialize, and stays exhausted.

Usage: snapshot_defeats_fetch_limit.py BINARY [control]
The control ends the snapshot before the site returns. Needs root.
"""
import time

import psycopg

from harness import Cluster, Fault, check_setup, insert_rows, print_log, run_case, wait_until

SITE_NODES = ["storage-c1", "storage-c2"]
DISK_MIB = 400
ROW_COUNT = 220_000
BATCH_ROW_COUNT = 2000


def try_insert_batch(connection: psycopg.Connection, first_id: int) -> bool:
    try:
        insert_rows(connection, "archive", range(first_id, first_id + BATCH_ROW_COUNT))
    except psycopg.errors.DiskFull:
        return False
    return True


def check_case(cluster: Cluster, is_control: bool) -> None:
    cluster.start(redo_memory="1GiB", retained_wal_size="256MiB", max_redo_age="300s")
    cluster.mount_disks(SITE_NODES, f"size={DISK_MIB}m")
    cluster.run_command("local", "kill", *SITE_NODES)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE archive (id bigint PRIMARY KEY, body bytea)")
        reader = cluster.open_connection()
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("SELECT count(*) FROM archive")
        print_log("the snapshot has begun")
        for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
            check_setup(wait_until(lambda: try_insert_batch(connection, first_id), 30), f"first_id={first_id}: 53100")
            time.sleep(0.1)
    if is_control:
        reader.close()
        time.sleep(3)
    cluster.run_command("local", "start", *SITE_NODES)
    print_log(f"is_healthy={cluster.is_healthy(10)}")
    reader.close()
    print_log("no snapshot is open")
    time.sleep(5)
    wait_until(lambda: all(cluster.get_space_level(node) == "SUFFICIENT" for node in SITE_NODES), 30)
    cluster.print_disks("after the catch-up", ["storage-a1", *SITE_NODES])
    print_log(cluster.get_status_text())
    result = cluster.try_statement("INSERT INTO archive VALUES (-1, 'x')")
    if result != "INSERT 0 1":
        raise Fault(f"with 215 MiB of rows on disks of {DISK_MIB} MiB, INSERT returns {result}")


run_case(check_case, needs_mounts=True)
