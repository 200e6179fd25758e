#!/usr/bin/python3
"""A site that returns under load fills its disks with chunks beyond its hole, and then never catches up.

Usage: detached_chunks_block_catch_up.py BINARY [control]
The control runs the same updates after the site has caught up. Needs root.
"""
import contextlib
import os
import threading
import time

import psycopg

from harness import Cluster, Fault, check_setup, insert_rows, print_log, run_case, wait_until

SITE_NODES = ["storage-c1", "storage-c2"]
DISK_MIB = 400
ROW_COUNT = 150_000


def update_rows(cluster: Cluster, first_id: int, stop_event: threading.Event) -> None:
    """Overwrites 8 rows of 200 kB in each commit, which does not grow the database."""
    with cluster.open_connection() as connection, contextlib.suppress(psycopg.errors.DiskFull):
        while not stop_event.is_set():
            with connection.transaction():
                for row_id in range(first_id, first_id + 8):
                    connection.execute("UPDATE documents SET body = %b WHERE id = %s", (os.urandom(200_000), row_id))


def check_case(cluster: Cluster, is_control: bool) -> None:
    cluster.start(repair_rate_under_load="2MiB")
    cluster.mount_disks(SITE_NODES, f"size={DISK_MIB}m")
    cluster.run_command("local", "kill", *SITE_NODES)
    with cluster.open_connection() as connection:
        for table in ("archive", "documents"):
            connection.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY, body bytea)")
        insert_rows(connection, "documents", range(32))
        for first_id in range(0, ROW_COUNT, 5000):
            insert_rows(connection, "archive", range(first_id, first_id + 5000))
    time.sleep(8)
    cluster.print_disks("before the site returns", ["storage-a1", *SITE_NODES])
    if is_control:
        cluster.run_command("local", "start", *SITE_NODES)
        check_setup(cluster.is_healthy(60), "the idle site did not catch up in 60 s")
    stop_event = threading.Event()
    threads = [threading.Thread(target=update_rows, args=(cluster, 8 * index, stop_event)) for index in range(4)]
    for thread in threads:
        thread.start()
    try:
        cluster.run_command("local", "start", *SITE_NODES)
        wait_until(lambda: all(cluster.get_space_level(node) == "EXHAUSTED" for node in SITE_NODES), 25)
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()
    cluster.print_disks("the updates have ended", ["storage-a1", *SITE_NODES])
    if cluster.is_healthy(45):
        return
    cluster.print_disks("without load", ["storage-a1", *SITE_NODES])
    print_log(cluster.get_status_text())
    result = cluster.try_statement("INSERT INTO documents VALUES (101, 'x')")
    raise Fault(f"site c has not caught up 45 s after the load ended; INSERT returns {result}")


run_case(check_case, needs_mounts=True)
