#!/usr/bin/python3
"""A replaced disk is never refilled, because the unused WAL files of its first attempt count as used space.

Usage: spare_wal_files_block_rebuild.py BINARY [control]
The control runs the same updates after the node has been refilled. Needs root.
"""
import os
import time

from harness import MIB, Cluster, Fault, check_setup, insert_rows, print_log, run_case

EMPTY_NODE = "storage-c1"
SITE_NODES = [EMPTY_NODE, "storage-c2"]


def check_case(cluster: Cluster, is_control: bool) -> None:
    cluster.start(repair_rate_under_load="10MiB")
    cluster.mount_disks(SITE_NODES, "size=400m")
    with cluster.open_connection() as connection:
        for table in ("archive", "documents"):
            connection.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY, body bytea)")
        insert_rows(connection, "documents", range(16))
        for first_id in range(0, 180_000, 2000):
            insert_rows(connection, "archive", range(first_id, first_id + 2000))
            time.sleep(0.05)
        time.sleep(5)
        cluster.run_command("local", "kill", EMPTY_NODE)
        for path in cluster.list_files(EMPTY_NODE, "*"):
            os.remove(path)
        cluster.run_command("local", "start", EMPTY_NODE)
        if is_control:
            check_setup(cluster.is_healthy(60), f"{EMPTY_NODE} was not refilled in 60 s without load")
        start_time = time.monotonic()
        for index in range(750):  # 20 MB/s for 15 s.
            connection.execute("UPDATE documents SET body = %b WHERE id = %s", (os.urandom(400_000), index % 16))
            time.sleep(max(0.0, start_time + 0.02 * index - time.monotonic()))
    is_healthy = cluster.is_healthy(30)
    cluster.print_disks("without load", SITE_NODES)
    if is_healthy:
        return
    print_log(cluster.get_status_text())
    # Shows the cause: below two reserves of free space, the node deletes its unused WAL files.
    filler_path = f"{cluster.get_data_directory(EMPTY_NODE)}/filler"
    with open(filler_path, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, max(1, cluster.get_free_mib(EMPTY_NODE) - 50) * MIB)
    time.sleep(4)
    os.remove(filler_path)
    is_healthy = cluster.is_healthy(15)
    raise Fault(f"{EMPTY_NODE} is not refilled 30 s after the load; after a temporary file is_healthy={is_healthy}")


run_case(check_case, needs_mounts=True)
