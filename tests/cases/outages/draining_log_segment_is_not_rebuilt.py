#!/usr/bin/python3
"""Between `hexad node drain --log-nodes` and the switchover, commits use the log nodes, but no lost voter is rebuilt.

Usage: draining_log_segment_is_not_rebuilt.py BINARY [control]
The control omits the drain.
"""
# xfail: known issue
from cases.quorum.harness import Cluster, CommitClient, print_log, require_condition, run_case, wait_until

TIMEOUT_SECONDS = 40


def count_live_voters(cluster):
    return cluster.get_status()["log_segment"]["live_voter_count"]


def find_fault(is_control):
    cluster = Cluster(nodes_per_site=2, replica_count=1)
    cluster.up_arguments.append("--log-nodes")
    with cluster:
        CommitClient(cluster)
        if not is_control:
            print_log(cluster.run_command("node", "drain", "--log-nodes").stdout.strip())
        cluster.run_local("wipe", "log-a1")
        require_condition("8 live log voters", lambda: count_live_voters(cluster) == 8)
        cluster.run_local("start", "log-a1")
        if wait_until(lambda: count_live_voters(cluster) == 9, TIMEOUT_SECONDS):
            return None
        print_log(cluster.get_status_text())
        print_log("status --wait passes:", cluster.is_healthy(3))
        return f"expected 9 live log voters within {TIMEOUT_SECONDS} s, got {count_live_voters(cluster)}"


run_case(find_fault)
