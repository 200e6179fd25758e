#!/usr/bin/python3
"""Site c is down, and one more node drops incoming packets over 1,400 bytes. Its site has a healthy spare node.

Commits must resume. In the control that node drops all incoming packets. Needs root.
"""
import os

import harness
from link_faults import LinkFaultCluster

TIMEOUT_SECONDS = 60


def find_fault(is_control: bool) -> str | None:
    with LinkFaultCluster(int(os.environ.get("NODES_PER_SITE", 3)), segment_count=1) as cluster:
        cluster.create_rows(10)
        node = min(name for name in cluster.list_copy_nodes() if name.startswith("storage-b"))
        cluster.drop_node_packets(node, "" if is_control else "meta length gt 1400")
        harness.require_condition(f"a commit without {node}", cluster.try_commit)
        if not os.environ.get("SKIPS_OUTAGE"):
            cluster.run_local("kill", "site-c")
        is_repaired = harness.wait_until(lambda: cluster.try_commit() and cluster.is_repaired(node), TIMEOUT_SECONDS)
        harness.print_log(cluster.run_command("status").stdout, cluster.describe_copies())
        if not cluster.wait_for_commit(5):
            return f"no commit {TIMEOUT_SECONDS} s after the loss of site c and {node}"
        return None if is_repaired else f"{node} is still a member {TIMEOUT_SECONDS} s after its last redo"


harness.run_case(find_fault)
