#!/usr/bin/python3
"""A node whose disk filled before the others never receives a later DROP TABLE, so it stays full and behind.

Usage: full_node_never_frees_dropped_data.py BINARY [control] (as root, for one 200 MiB tmpfs mount)
The table has 300 MB. In the control it has 100 MB, which fits on that disk.
"""
import time

from harness import Fault, insert_rows, run_case, wait_until

FULL_NODE = "storage-c2"
BATCH_ROW_COUNT = 1000
RECOVERY_TIMEOUT = 60


def check_case(cluster, is_control):
    cluster.start(disk_reserve="64MiB")
    cluster.mount_disks([FULL_NODE], "size=200m")
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE events (id bigint PRIMARY KEY, body bytea)")
        for index in range(100 if is_control else 300):
            insert_rows(connection, "events", range(index * BATCH_ROW_COUNT, (index + 1) * BATCH_ROW_COUNT))
            time.sleep(0.02)
        time.sleep(5)
        cluster.print_disks("before DROP TABLE")
        connection.execute("DROP TABLE events")

    is_recovered = wait_until(
        lambda: cluster.get_free_mib(FULL_NODE) > 120 and cluster.is_healthy(2), RECOVERY_TIMEOUT
    )
    cluster.print_disks(cluster.get_status_text())
    if not is_recovered:
        raise Fault(
            f"expected over 120 MiB free and a healthy cluster within {RECOVERY_TIMEOUT} s of dropping the only "
            f"table, got {cluster.describe_disk(FULL_NODE)} is_healthy={cluster.is_healthy(2)}"
        )


run_case(check_case, needs_mounts=True)
