#!/usr/bin/python3
"""The chunks beyond a hole join the backlog at once, without space for their pages, and the site stays exhausted.

Usage: attached_chunks_block_materialization.py BINARY [control]
The control commits the same rows after the site has caught up. Needs root.
"""
import threading
import time

import psycopg

from harness import NODES, Cluster, Fault, check_setup, insert_rows, print_log, run_case, wait_until

SITE_NODES = ["storage-c1", "storage-c2"]
OUTAGE_ROW_COUNT = 40_000
ROW_COUNT = 330_000
BATCH_ROW_COUNT = 2000


def try_insert_batch(connection: psycopg.Connection, first_id: int) -> bool:
    try:
        insert_rows(connection, "archive", range(first_id, first_id + BATCH_ROW_COUNT))
    except psycopg.errors.DiskFull:
        return False
    return True


def check_case(cluster: Cluster, is_control: bool) -> None:
    cluster.start(redo_memory="1GiB", max_redo_age="30s", disk_reserve="64MiB", repair_rate_under_load="1MiB")
    cluster.mount_disks(SITE_NODES, "size=600m")
    cluster.run_command("local", "kill", *SITE_NODES)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE archive (id bigint PRIMARY KEY, body bytea)")
        for first_id in range(0, OUTAGE_ROW_COUNT, BATCH_ROW_COUNT):
            insert_rows(connection, "archive", range(first_id, first_id + BATCH_ROW_COUNT))
        check_setup(
            wait_until(lambda: all(cluster.get_file_mib(node) >= 38 for node in NODES[:4]), 45),
            "the peers did not materialize in 45 s",
        )
        start_thread = threading.Timer(0.5, cluster.run_command, ["local", "start", *SITE_NODES])
        start_thread.start()
        if is_control:
            check_setup(cluster.is_healthy(30), "the idle site did not catch up in 30 s")
        for first_id in range(OUTAGE_ROW_COUNT, ROW_COUNT, BATCH_ROW_COUNT):
            check_setup(wait_until(lambda: try_insert_batch(connection, first_id), 30), f"first_id={first_id}: 53100")
            time.sleep(0.02)
        start_thread.join()
    cluster.print_disks("the inserts have ended", SITE_NODES)
    time.sleep(5)
    wait_until(lambda: all(cluster.get_space_level(node) == "SUFFICIENT" for node in SITE_NODES), 35)
    cluster.print_disks("without load", ["storage-a1", *SITE_NODES])
    print_log(cluster.get_status_text())
    result = cluster.try_statement("INSERT INTO archive VALUES (-1, 'x')")
    if result != "INSERT 0 1":
        raise Fault(f"with 322 MiB of rows on disks of 600 MiB, INSERT returns {result}")


run_case(check_case, needs_mounts=True)
