#!/usr/bin/python3
"""storage-b2 drops incoming packets over 1,400 bytes, so it installs no membership. Then storage-b1 dies.

Its copies must be rebuilt on the other nodes of the site. The control drops no packets. Needs root.
"""
import harness
from link_faults import LinkFaultCluster

TIMEOUT_SECONDS = 75


def find_fault(is_control: bool) -> str | None:
    # With this many segments, a node's snapshot exceeds 1,400 bytes, and some repair starts on storage-b2.
    with LinkFaultCluster(5, segment_count=24, replica_count=0) as cluster:
        cluster.create_rows(10)
        if not is_control:
            cluster.drop_node_packets("storage-b2", "meta length gt 1400")
        cluster.run_local("kill", "storage-b1")
        if harness.wait_until(lambda: cluster.is_repaired("storage-b1"), TIMEOUT_SECONDS):
            return None
        harness.print_log(cluster.run_command("status").stdout, cluster.describe_copies())
        return f"storage-b1 is still a member {TIMEOUT_SECONDS} s after its failure"


harness.run_case(find_fault)
