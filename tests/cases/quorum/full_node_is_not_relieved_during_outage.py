#!/usr/bin/python3
"""With a site down, the copy of a node that is low on space is not moved to a spare node, so every INSERT is refused.

Usage: [NODES_PER_SITE=3] full_node_is_not_relieved_during_outage.py BINARY [control]     (needs root, for tmpfs mounts)
The control fills the disk with every site up.
"""
import os
import time

from harness import Cluster, CommitClient, print_log, require_condition, run_case, wait_until

MOVE_TIMEOUT_SECONDS = 45


def find_fault(is_control):
    with Cluster(nodes_per_site=int(os.environ.get("NODES_PER_SITE", "3"))) as cluster:
        site_nodes = cluster.list_processes("storage-a")
        cluster.mount_small_disks(site_nodes)
        client = CommitClient(cluster)
        cluster.load_rows(5)
        voter_nodes = cluster.list_copy_nodes(site="a")
        full_node = voter_nodes[0]
        if not is_control:
            cluster.run_local("kill", "site-c")
            require_condition("2 unreachable copies", lambda: len(cluster.list_copies(state="unreachable")) == 2)
        cluster.fill_disk(full_node, available_mebibytes=80)  # The reserve is 100 MiB.
        fill_time = time.monotonic()
        is_moved = wait_until(
            lambda: len(set(cluster.list_copy_nodes(site="a", role="voter", log_only=False)) - {full_node}) == 2,
            MOVE_TIMEOUT_SECONDS,
        )
        print_log(
            f"is_moved={bool(is_moved)} after {time.monotonic() - fill_time:.1f} s, last_error={client.last_error}"
        )
        cluster.print_status()
        if client.wait_for_commits(5):
            return client.check_acknowledged_rows()
        fault = (
            f"expected inserts to resume, as {sorted(set(site_nodes) - set(voter_nodes))} have space, got none for "
            f"{client.get_longest_gap(fill_time):.0f} s: {client.last_error}"
        )
        cluster.run_local("kill", full_node)
        print_log(f"inserts resume within 10 s of killing {full_node}: {client.wait_for_commits(10)}")
        return fault


run_case(find_fault)
