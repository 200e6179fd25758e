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


def find_drain_fault(cluster: Cluster) -> str | None:
    """storage-b1 has copies again. It must be removable only once they have moved to the restarted storage-b2."""
    result = cluster.run_command("node", "remove", "storage-b1")
    if result.returncode == 0 or "holds copies" not in f"{result.stdout}{result.stderr}":
        return f"expected `node remove` to refuse storage-b1 because of its copies, got {result}"
    cluster.start_process("storage-b2")
    cluster.check_command("node", "drain", "storage-b1")
    cluster.check_command("node", "remove", "storage-b1")
    return None if wait_until(lambda: try_commit(cluster), 10) else "no commit after the removal of storage-b1"


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster(nodes_per_site=3, members_per_site=3)
    insert_rows(cluster.open_connection(), 0, 2000)
    if not is_control:
        cluster.check_command("node", "drain", "storage-b1")
    cluster.kill_processes("storage-b2", *(name for name in cluster.tables if "-c" in name))
    time.sleep(3)
    if wait_until(lambda: try_commit(cluster), TIMEOUT_SECONDS):
        return None if is_control else find_drain_fault(cluster)
    print(cluster.check_command("status"))
    cluster.check_command("node", "drain", "storage-b1", "--cancel")
    start_time = time.monotonic()
    assert wait_until(lambda: try_commit(cluster), 30), "writes stay refused after `node drain --cancel`"
    delay_seconds = time.monotonic() - start_time
    return f"no commit for {TIMEOUT_SECONDS} s; one succeeds {delay_seconds:.0f} s after `node drain --cancel`"


if __name__ == "__main__":
    run_case(find_fault)
