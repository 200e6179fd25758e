#!/usr/bin/python3
"""After a silent site outage and a node failure, the lost site's idle replica blocks the repair that writes need.

The spare node has ample space for the table, but not for the redo that the silent replica holds.
The control kills the site, so its replica's address refuses connections. Needs root, and imports quorum/harness.py.
"""
import os
import shutil
import time

from harness import MEBIBYTE, Cluster, CommitClient, print_log, run_case

DISK_MIB = int(os.environ.get("DISK_MIB", "400"))
TABLE_MIB = int(os.environ.get("TABLE_MIB", "16"))
UPDATE_MIB = int(os.environ.get("UPDATE_MIB", "400"))
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "60"))
MAX_GAP_SECONDS = 20
# An expiry of the snapshot would release the redo, and hide the bug.
SETTINGS = ("server.max_spin_duration=0us", "storage.max_spin_duration=0us", "storage.redo_memory=1GiB",
            "server.max_snapshot_age=900s")


def find_fault(is_control: bool, has_snapshot: bool = False) -> str | None:
    with Cluster(nodes_per_site=3, settings=SETTINGS) as cluster:
        voters = cluster.list_copy_nodes(site="b")
        (spare_node,) = set(cluster.list_processes("storage-b")) - set(voters)
        cluster.mount_small_disks([spare_node], DISK_MIB)
        roles = {server["name"]: server["role"] for server in cluster.get_status()["servers"]}
        if roles["server-a1"] != "writer":
            cluster.run_command("switchover", "--to", "server-a1")
        time.sleep(3)
        cluster.load_rows(TABLE_MIB)
        client = CommitClient(cluster)
        if has_snapshot and not is_control:
            snapshot_connection = cluster.open_connection()
            snapshot_connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM commits")
        cluster.run_local("kill" if is_control else "pause", "site-c")
        with cluster.open_connection() as connection:
            for _ in range(UPDATE_MIB // TABLE_MIB):
                connection.execute("DELETE FROM bulk_rows")
                cluster.load_rows(TABLE_MIB)
        time.sleep(5)
        failure_time = time.monotonic()
        cluster.run_local("kill", voters[0])
        time.sleep(1)
        while not client.wait_for_commits(5) and time.monotonic() - failure_time < TIMEOUT_SECONDS:
            print_log(f"{spare_node} has {shutil.disk_usage(cluster.mount_points[0]).free // MEBIBYTE} MiB free")
        gap_seconds = client.get_longest_gap(failure_time)
        cluster.print_status()
        print(*cluster.search_logs(spare_node, "level is now"), sep="\n")
        print_log(f"gap_seconds={gap_seconds:.1f}")
        if gap_seconds > MAX_GAP_SECONDS:
            return f"expected a commit within {MAX_GAP_SECONDS} s, got none in {gap_seconds:.0f} s: {client.last_error}"
        return client.check_acknowledged_rows()


if __name__ == "__main__":
    run_case(find_fault)
