#!/usr/bin/python3
"""The node of a repair's learner runs low on space, and the controller never moves the learner to an empty node.

Usage: repair_stuck_on_full_node.py BINARY [control]     (needs root, for two tmpfs mounts)
The control does not fill the disk.
"""
import time

from harness import SHORT_LOG_SETTINGS, Cluster, CommitClient, print_log, require_condition, run_case, wait_until

REPAIR_TIMEOUT_SECONDS = 60
# The low rate makes the transfer of 10 MiB last long enough to fill the disk during it.
SETTINGS = (*SHORT_LOG_SETTINGS, "storage.repair_rate_under_load=1MiB")


def find_fault(is_control):
    with Cluster(nodes_per_site=4, settings=SETTINGS) as cluster:
        voter_nodes = cluster.list_copy_nodes(site="a")
        spare_nodes = [node for node in cluster.list_processes("storage-a") if node not in voter_nodes]
        cluster.mount_small_disks(spare_nodes)
        client = CommitClient(cluster)
        cluster.load_rows(10)
        time.sleep(1)
        cluster.wait_for_materialization()
        cluster.run_local("kill", voter_nodes[0])
        learner_node = require_condition("a learner", lambda: cluster.list_copy_nodes(role="learner"))[0]
        if not is_control:
            cluster.fill_disk(learner_node, available_mebibytes=70)  # The reserve is 100 MiB.
        start_time = time.monotonic()
        is_repaired = wait_until(
            lambda: len(cluster.list_copies(role="voter", state="ready")) == 6, REPAIR_TIMEOUT_SECONDS
        )
        print_log(f"is_repaired={bool(is_repaired)} after {time.monotonic() - start_time:.1f} s")
        cluster.print_status()
        if not is_repaired:
            result = cluster.run_command("copy", "replace", "0", learner_node, check=False)
            print_log(f"hexad copy replace 0 {learner_node}: {result.stderr.strip()}")
            return (
                f"expected 6 ready voters within {REPAIR_TIMEOUT_SECONDS} s, got a learner on "
                f"{cluster.list_copy_nodes(role='learner')} while {sorted(set(spare_nodes) - {learner_node})} has space"
            )
        return client.check_acknowledged_rows()


run_case(find_fault)
