#!/usr/bin/python3
"""With a site and a node down, a log-only voter that has rebooted is never verified, so no repair can finish.

Usage: rebooted_log_only_voter_blocks_repair.py BINARY [control]
In the control the voter's process restarts without a reboot.
"""
import time

from harness import SHORT_LOG_SETTINGS, Cluster, CommitClient, print_log, run_case

RESUME_TIMEOUT_SECONDS = 60


def find_fault(is_control):
    with Cluster(nodes_per_site=4, settings=SHORT_LOG_SETTINGS) as cluster:
        client = CommitClient(cluster)
        cluster.run_local("kill", "site-c")
        cluster.wait_for_log_only_voters()
        rebooted_node = cluster.list_copy_nodes(site="b", log_only=True)[0]
        failed_node = cluster.list_copy_nodes(site="a", log_only=False)[0]
        # A machine that reboots is silent, and misses the redo of that time.
        cluster.run_local("pause", rebooted_node)
        cluster.load_rows(30)
        time.sleep(6)
        cluster.run_local("kill", failed_node)
        cluster.run_local("kill", *([] if is_control else ["--power-loss"]), rebooted_node)
        cluster.run_local("start", rebooted_node)
        start_time = time.monotonic()
        has_resumed = client.wait_for_commits(RESUME_TIMEOUT_SECONDS)
        print_log(
            f"has_resumed={has_resumed} after {time.monotonic() - start_time:.1f} s, last_error={client.last_error}"
        )
        cluster.print_status()
        if not has_resumed:
            return (
                f"expected writes to resume within {RESUME_TIMEOUT_SECONDS} s under a live writer, got no commit; "
                f"unverified copies are on {cluster.list_copy_nodes(state='unverified')}"
            )
        return client.check_acknowledged_rows()


run_case(find_fault)
