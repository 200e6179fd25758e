#!/usr/bin/python3
"""A node that restarts while a snapshot is open stops fetching, and the controller reports a delivery fault for it.

Usage: snapshot_causes_false_delivery_fault.py BINARY [control]
The control has a disk of 1,000 MiB instead of 400 MiB. Needs root.
"""
# xfail: known issue
import time

from harness import Cluster, CommitClient, print_log, run_case, wait_until

TIMEOUT_SECONDS = 40
SETTINGS = ("storage.disk_reserve=64MiB", "storage.redo_memory=1GiB", "storage.max_spin_duration=0us")


def find_fault(is_control: bool) -> str | None:
    with Cluster(nodes_per_site=3, replica_count=0, settings=SETTINGS) as cluster:
        node = cluster.list_copy_nodes(site="a")[0]
        cluster.mount_small_disks([node], 1000 if is_control else 400)
        CommitClient(cluster)
        reader = cluster.open_connection()
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM bulk_rows")
        cluster.load_rows(85)
        cluster.run_local("kill", node)
        cluster.load_rows(50)
        cluster.run_local("start", node)
        start_time, target_lsn = time.monotonic(), cluster.get_status()["durable_lsn"]
        wait_until(lambda: cluster.count_full_voters_at(target_lsn) == 6, TIMEOUT_SECONDS)
        print_log(f"waited {time.monotonic() - start_time:.1f} s for six current copies")
        cluster.print_status()
        print_log("space levels:", cluster.search_logs(node, "level is now"))
        warnings = cluster.search_logs("controller", "answers polls")
        return warnings[0] if warnings else None


run_case(find_fault)
