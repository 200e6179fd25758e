#!/usr/bin/python3
"""A spare node drops incoming packets over MAX_PACKET_BYTES. It installs its small membership, but cannot fill a copy.

Usage: learner_with_mtu_fault_blocks_repair.py BINARY [control]
The control drops no packets. Needs root.
"""
import time

import harness
from link_faults import LinkFaultCluster

TIMEOUT_SECONDS = 120
MAX_PACKET_BYTES = 1400


def find_fault(is_control: bool) -> str | None:
    with LinkFaultCluster(4, segment_count=1, replica_count=0) as cluster:
        cluster.create_rows(200)
        voters = [copy["node"] for copy in cluster.list_copies(site="b")]
        faulty_node, intact_node = sorted({f"storage-b{number}" for number in range(1, 5)} - set(voters))
        if not is_control:
            cluster.drop_node_packets(faulty_node, f"meta length gt {MAX_PACKET_BYTES}")
        # Stopping `intact_node` only makes the controller's first choice deterministic.
        cluster.run_local("stop", intact_node)
        time.sleep(1)
        cluster.run_local("kill", *(f"storage-c{number}" for number in range(1, 5)), voters[0])
        harness.require_condition(f"a copy on {faulty_node}", lambda: cluster.list_copies(node=faulty_node))
        cluster.run_local("start", intact_node)
        if harness.wait_until(lambda: cluster.is_repaired(voters[0]), TIMEOUT_SECONDS):
            harness.print_log(cluster.describe_copies())
            return None
        harness.print_log(cluster.describe_copies(), cluster.list_log_matches("controller", "answers polls, (.*)"))
        result = cluster.try_statement("INSERT INTO items VALUES (-1, 'x')")
        return f"{voters[0]} is still a member {TIMEOUT_SECONDS} s after its failure, and INSERT returns {result}"


harness.run_case(find_fault)
