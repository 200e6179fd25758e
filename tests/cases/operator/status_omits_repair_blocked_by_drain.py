#!/usr/bin/python3
"""A node dies while another of its site is drained. Its copies are never rebuilt, and `status` names no wait.

Usage: NAME.py BINARY [control]. The control cancels the drain, after which the copies are rebuilt.
"""
from harness import Cluster, insert_rows, run_case, wait_until

TIMEOUT_SECONDS = 35


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster(nodes_per_site=3)
    insert_rows(cluster.open_connection(), 0, 2000)
    cluster.check_command("node", "drain", "storage-b1")
    cluster.kill_processes("storage-b2")
    assert wait_until(lambda: cluster.get_status()["min_live_copies"] == 5, 10)
    if is_control:
        cluster.check_command("node", "drain", "storage-b1", "--cancel")

    def is_repaired_or_explained() -> bool:
        status = cluster.get_status()
        return status["min_live_copies"] == 6 or bool(status["wait"])

    if wait_until(is_repaired_or_explained, TIMEOUT_SECONDS):
        return None
    return f"no repair and no reported wait after {TIMEOUT_SECONDS} s:\n{cluster.check_command('status')}"


if __name__ == "__main__":
    run_case(find_fault)
