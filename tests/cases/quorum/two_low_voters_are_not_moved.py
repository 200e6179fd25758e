#!/usr/bin/python3
"""With two low voters, writes stay refused although each site has a spare node that keeps its reserve after the move.

Usage: two_low_voters_are_not_moved.py BINARY [control]     (root; imports tests/cases/quorum/harness.py)
The reserve is 100 MiB, and a copy takes about 105 MiB. The control gives the spare nodes 28 MiB more.
"""
import time

from harness import SHORT_LOG_SETTINGS, Cluster, CommitClient, print_log, require_condition, run_case

COMMIT_TIMEOUT_SECONDS = 35
SPARE_AVAILABLE_MIB = 232
SETTINGS = (*SHORT_LOG_SETTINGS, "server.max_spin_duration=0us", "storage.max_spin_duration=0us")


def count_low_nodes(cluster, nodes):
    return sum(bool(cluster.search_logs(node, "level is now SPACE_LOW")) for node in nodes)


def check_writes(spare_sizes_mib, kills_voter=False):
    with Cluster(nodes_per_site=3, replica_count=0, settings=SETTINGS) as cluster:
        voter_nodes = cluster.list_copy_nodes()
        low_nodes = [cluster.list_copy_nodes(site=site)[0] for site in "ab"]
        spare_nodes = [node for site in "ab" for node in cluster.list_processes(f"storage-{site}")
                       if node not in voter_nodes]
        cluster.mount_small_disks(low_nodes + spare_nodes)
        cluster.load_rows(100)
        time.sleep(3)
        cluster.wait_for_materialization()
        client = CommitClient(cluster)
        for node, available_mebibytes in zip(spare_nodes, spare_sizes_mib):
            cluster.fill_disk(node, available_mebibytes)
        if kills_voter:
            time.sleep(2)
            cluster.run_local("kill", cluster.list_copy_nodes(site="a")[1])
        for node in low_nodes:
            # Just above its reserve, a node frees its old WAL and dead pages. Later, that would end the low level.
            cluster.fill_disk(node, available_mebibytes=108)
        time.sleep(10)  # The default rebalance_delay, after which the spare nodes may receive a move.
        for node in low_nodes:
            cluster.fill_disk(node, available_mebibytes=70)
        require_condition("two low nodes", lambda: count_low_nodes(cluster, low_nodes) == 2, 10)
        time.sleep(1)
        has_commits = client.wait_for_commits(COMMIT_TIMEOUT_SECONDS)
        if has_commits:
            time.sleep(5)
            has_commits = client.wait_for_commits(10)
        cluster.print_status()
        print_log([(node["name"], node.get("available_bytes", 0) >> 20) for node in cluster.get_status()["nodes"][:6]])
        if not has_commits:
            return f"expected a commit within {COMMIT_TIMEOUT_SECONDS} s, got {client.last_error}"
        return client.check_acknowledged_rows()


if __name__ == "__main__":
    run_case(lambda is_control: check_writes([SPARE_AVAILABLE_MIB + 28 * is_control] * 2))
