#!/usr/bin/python3
"""storage-b2 cannot connect to other storage nodes, so its learners never fill. Then site c and storage-b1 die.

The copies of storage-b1 must be rebuilt on the other nodes of the site. The control drops no packets. With
SINGLE_FAULT=1, site c stays up, and the repair is not urgent. Needs root.
"""
import os
import subprocess
import time

import harness
from link_faults import GROUP_ID, LinkFaultCluster

TIMEOUT_SECONDS = 120
# With this many segments, some repair starts on storage-b2.
SEGMENT_COUNT = 24


def drop_peer_connections(cluster: LinkFaultCluster, node: str) -> None:
    """Drops the packets that `node` sends to the ports of other storage nodes, as their firewalls would."""
    cluster.run_local("stop", node)
    subprocess.run([cluster.binary, "local", "start", node, "--dir", cluster.directory], group=GROUP_ID, check=True)
    ports = ",".join({entry["address"].split(":")[1] for entry in cluster.get_status()["nodes"]})
    cluster.run_nft("b", "add table ip peer_fault; "
                    "add chain ip peer_fault output { type filter hook output priority 0; }; "
                    f"add rule ip peer_fault output meta skgid {GROUP_ID} tcp dport {{ {ports} }} drop")
    harness.require_condition("a healthy cluster", lambda: cluster.is_healthy(10))


def find_fault(is_control: bool) -> str | None:
    with LinkFaultCluster(4, segment_count=SEGMENT_COUNT, replica_count=0) as cluster:
        cluster.create_rows(200)
        if not is_control:
            drop_peer_connections(cluster, "storage-b2")
        if not os.environ.get("SINGLE_FAULT"):
            cluster.run_local("kill", "storage-c1", "storage-c2", "storage-c3", "storage-c4")
        cluster.run_local("kill", "storage-b1")
        start_time = time.monotonic()
        if harness.wait_until(lambda: cluster.is_repaired("storage-b1"), TIMEOUT_SECONDS):
            harness.print_log(f"repaired after {time.monotonic() - start_time:.1f} s")
            return None
        harness.print_log(cluster.run_command("status", check=False).stdout)
        for segment in range(SEGMENT_COUNT):
            harness.print_log(segment, cluster.describe_copies(segment))
        result = cluster.try_statement("INSERT INTO items VALUES (-1, 'x')")
        return f"storage-b1 is still a member {TIMEOUT_SECONDS} s after its failure, and INSERT returns {result}"


harness.run_case(find_fault)
