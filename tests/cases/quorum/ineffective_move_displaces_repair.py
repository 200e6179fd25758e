#!/usr/bin/python3
"""With three low voters, the only learner replaces a low voter instead of a dead one, and writes stay refused.

Usage: ineffective_move_displaces_repair.py BINARY [control]     (root; imports tests/cases/quorum/harness.py)
The reserve is 100 MiB, and a copy takes about 31 MiB. The control has two low voters, so the move ends the refusal.
"""
import time

from harness import SHORT_LOG_SETTINGS, Cluster, CommitClient, require_condition, run_case

COMMIT_TIMEOUT_SECONDS = 15
SETTINGS = (*SHORT_LOG_SETTINGS, "server.max_spin_duration=0us", "storage.max_spin_duration=0us")


def find_fault(is_control: bool) -> str | None:
    with Cluster(nodes_per_site=3, replica_count=0, settings=SETTINGS) as cluster:
        voter_nodes = cluster.list_copy_nodes()
        low_nodes = voter_nodes[:4:2] if is_control else voter_nodes[::2]
        spare_nodes = [node for node in cluster.list_processes("storage") if node not in voter_nodes]
        cluster.mount_small_disks(low_nodes + spare_nodes)
        cluster.load_rows(30)
        time.sleep(2)
        cluster.wait_for_materialization()
        client = CommitClient(cluster)
        # Site a's spare node has space for an urgent move, but not for a repair. The others have space for neither.
        for node, available_mebibytes in zip(spare_nodes, (157, 115, 115)):
            cluster.fill_disk(node, available_mebibytes)
        for node in low_nodes:
            cluster.fill_disk(node, available_mebibytes=195)  # Under two reserves, a node frees its spare WAL.
        time.sleep(10)  # The default rebalance_delay.
        cluster.run_local("kill", voter_nodes[1])
        for node in low_nodes:
            cluster.fill_disk(node, available_mebibytes=70)
        require_condition("a voter on the spare node", lambda: spare_nodes[0] in cluster.list_copy_nodes(role="voter"))
        has_commits = client.wait_for_commits(COMMIT_TIMEOUT_SECONDS)
        cluster.print_status()
        ready_count = len(cluster.list_copies(role="voter", state="ready"))
        if not has_commits and ready_count < 6:
            return f"expected commits or 6 ready voters, got ready_count={ready_count} and {client.last_error}"
        return client.check_acknowledged_rows()


run_case(find_fault)
