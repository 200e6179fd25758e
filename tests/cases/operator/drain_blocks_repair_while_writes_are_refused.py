#!/usr/bin/python3
"""With a site and a node down, repair does not use a live draining node, so writes stay refused.

Usage: NAME.py BINARY [control]. The control drains no node.
"""
import time

import psycopg
from harness import Cluster, insert_rows, run_case, wait_until

TIMEOUT_SECONDS = 45


def try_commit(cluster: Cluster) -> bool:
    try:
        with cluster.open_connection() as connection:
            connection.execute("INSERT INTO ledger VALUES (%s, '')", (time.time_ns(),))
    except psycopg.OperationalError:
        return False
    return True


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster(nodes_per_site=3, members_per_site=3)
    insert_rows(cluster.open_connection(), 0, 2000)
    if not is_control:
        cluster.check_command("node", "drain", "storage-b1")
    cluster.kill_processes("storage-b2", *(name for name in cluster.tables if "-c" in name))
    time.sleep(3)
    if wait_until(lambda: try_commit(cluster), TIMEOUT_SECONDS):
        return None
    print(cluster.check_command("status"))
    cluster.check_command("node", "drain", "storage-b1", "--cancel")
    start_time = time.monotonic()
    assert wait_until(lambda: try_commit(cluster), 30), "writes stay refused after `node drain --cancel`"
    delay_seconds = time.monotonic() - start_time
    return f"no commit for {TIMEOUT_SECONDS} s; one succeeds {delay_seconds:.0f} s after `node drain --cancel`"


if __name__ == "__main__":
    run_case(find_fault)
