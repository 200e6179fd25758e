#!/usr/bin/python3
"""With a site down, a drain takes the only spare node from a voter without space, so writes stay refused.

Usage: drain_blocks_urgent_move.py BINARY [control]     (needs root, for tmpfs mounts)
The exhausted node may free its WAL, and is then only low. The control drains no node.
"""
import subprocess
import time

from harness import Cluster, CommitClient, require_condition, run_case

COMMIT_TIMEOUT_SECONDS = 45
# The transfer lasts until commits stop.
SETTINGS = ("storage.repair_rate_under_load=1MiB", "storage.max_redo_age=1s")


def start_drain(cluster, node):
    """The drain continues without its command."""
    with subprocess.Popen([cluster.binary, "node", "drain", node, "--dir", cluster.directory]) as process:
        try:
            require_condition("a learner", lambda: cluster.list_copies(role="learner"))
        finally:
            process.kill()


def find_fault(is_control):
    with Cluster(nodes_per_site=3, replica_count=0, settings=SETTINGS) as cluster:
        full_node, drained_node = cluster.list_copy_nodes(site="b")
        # With unequal disks, rebalancing would move the copy of `full_node` first.
        cluster.mount_small_disks(cluster.list_processes("storage-b"))
        cluster.load_rows(60)
        cluster.wait_for_materialization()
        client = CommitClient(cluster)
        # Under two reserves, a node frees its spare WAL, which would otherwise end the shortage below.
        cluster.fill_disk(full_node, available_mebibytes=130)
        time.sleep(3)
        if not is_control:
            start_drain(cluster, drained_node)
        cluster.fill_disk(full_node, available_mebibytes=10)  # The reserve is 100 MiB.
        require_condition("an exhausted node", lambda: cluster.search_logs(full_node, "level is now SPACE_EXHAUSTED"))
        require_condition("commits that the exhausted node lacks", lambda: client.wait_for_commits(5))
        require_condition("an unfinished drain", lambda: is_control or cluster.list_copies(role="learner"), 1)
        cluster.run_local("kill", "site-c")
        require_condition("2 unreachable copies", lambda: len(cluster.list_copies(state="unreachable")) == 2)
        has_commits = client.wait_for_commits(COMMIT_TIMEOUT_SECONDS)
        cluster.print_status()
        if not has_commits:
            return f"expected a commit within {COMMIT_TIMEOUT_SECONDS} s, got {client.last_error}"
        return client.check_acknowledged_rows()


run_case(find_fault)
