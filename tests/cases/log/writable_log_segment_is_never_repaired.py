#!/usr/bin/python3
"""A log segment that still commits on four intact voters is never repaired, and the next writer cannot open it.

Usage: writable_log_segment_is_never_repaired.py BINARY [control]
One site's log nodes and one log node in each other site lose their disks. No data node fails. The control keeps log-b1.
"""
# xfail: known issue
from cases.quorum.harness import Cluster, CommitClient, print_log, require_condition, run_case, wait_until

TIMEOUT_SECONDS = 30


def find_fault(is_control):
    cluster = Cluster(nodes_per_site=2, replica_count=1)
    cluster.up_arguments.append("--log-nodes")
    with cluster:
        client = CommitClient(cluster)
        cluster.run_local("wipe", "log-c1", "log-c2", "log-c3", "log-a1", *([] if is_control else ["log-b1"]))
        require_condition("commits on the remaining log voters", lambda: client.wait_for_commits(5))
        cluster.run_local("start", "log")
        faults = []
        if not wait_until(lambda: cluster.get_status()["log_segment"]["live_voter_count"] == 9, TIMEOUT_SECONDS):
            faults.append(f"expected 9 live log voters, got {cluster.get_status()['log_segment']}")
        require_condition("commits before the writer's restart", lambda: client.wait_for_commits(5))
        cluster.run_local("stop", "writer")
        cluster.run_local("start", "server")
        if not client.wait_for_commits(TIMEOUT_SECONDS):
            print_log("status:", cluster.get_status_text().partition("\n")[0])
            faults.append(f"expected a commit within {TIMEOUT_SECONDS} s of the writer's restart, got none")
        return "; ".join(faults) or client.check_acknowledged_rows()


run_case(find_fault)
