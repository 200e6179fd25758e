#!/usr/bin/python3
"""On a disk that is over half full, the retired files of a damaged directory take the space that their rebuild needs.

Usage: retired_files_block_rebuild.py BINARY [control] (as root, for one tmpfs mount)
The node has 170 MB of pages on 320 MiB, and restarts with a damaged manifest. In the control the disk has 640 MiB.
"""
import time

from harness import Fault, check_setup, insert_rows, overwrite_bytes, run_case

DAMAGED_NODE = "storage-c2"
BATCH_ROW_COUNT = 1000
REBUILD_TIMEOUT = 60


def check_case(cluster, is_control):
    cluster.start(disk_reserve="64MiB")
    cluster.mount_disks([DAMAGED_NODE], "size=640m" if is_control else "size=320m")
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE events (id bigint PRIMARY KEY, body bytea)")
        for index in range(170):
            insert_rows(connection, "events", range(index * BATCH_ROW_COUNT, (index + 1) * BATCH_ROW_COUNT))
            time.sleep(0.02)
    time.sleep(5)
    check_setup(cluster.is_healthy(30), "the cluster is not healthy 30 s after the load")
    cluster.print_disks("before the damage", [DAMAGED_NODE])

    cluster.run_command("local", "stop", DAMAGED_NODE)
    overwrite_bytes(f"{cluster.get_data_directory(DAMAGED_NODE)}/manifest", 16, b"\xff" * 8)
    cluster.run_command("local", "start", DAMAGED_NODE)
    time.sleep(3)
    is_healthy = cluster.is_healthy(REBUILD_TIMEOUT)
    cluster.print_disks(cluster.get_status_text(), [DAMAGED_NODE])
    if not is_healthy:
        raise Fault(
            f"expected six ready copies within {REBUILD_TIMEOUT} s, got an unhealthy cluster with "
            f"{cluster.describe_disk(DAMAGED_NODE)} retired_mib={cluster.get_file_mib(DAMAGED_NODE, 'retired-*')}"
        )


run_case(check_case, needs_mounts=True)
