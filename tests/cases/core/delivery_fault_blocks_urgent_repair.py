#!/usr/bin/python3
"""The writer's site cannot reach storage-b3. Then storage-b1 and site c fail, and the repair never uses storage-b3.

Commits must resume, on server-b1, which reaches every live node. The control drops no packets. Needs root.
"""
import time

import harness
from link_faults import LinkFaultCluster

# Longer than the 10 s that make a delivery fault, and shorter than stall_timeout.
LINK_FAULT_SECONDS = 15
TIMEOUT_SECONDS = 45
SEGMENT_COUNT = 9


def find_fault(is_control: bool) -> str | None:
    with LinkFaultCluster(nodes_per_site=3, segment_count=SEGMENT_COUNT) as cluster:
        cluster.create_rows(10)
        # An etcd election during the outage could cause a failover, which clears the delivery fault.
        if cluster.find_etcd_leader_site() == "c":
            cluster.run_local("kill", "etcd-c1", "etcd-c2", "etcd-c3")
            harness.require_condition("an etcd leader outside site c", lambda: cluster.find_etcd_leader_site() != "c")
            cluster.run_local("start", "all")
        cluster.activate_controller("b")
        cluster.move_writer("a")
        if not is_control:
            cluster.drop_packets("a", "b", f"tcp dport {cluster.get_process_config('storage-b3')['port']}")
        time.sleep(LINK_FAULT_SECONDS)
        harness.require_condition("a commit on server-a1", lambda: cluster.try_commit() == "server-a1")
        cluster.run_local("kill", "storage-b1")
        # The fault's interval restarts if the writer detects this failure before the controller does.
        time.sleep(LINK_FAULT_SECONDS)
        cluster.run_local("kill", "site-c")
        time.sleep(3)
        if cluster.wait_for_commit(TIMEOUT_SECONDS):
            return None
        harness.print_log(cluster.run_command("status", check=False).stdout)
        for segment in range(SEGMENT_COUNT):
            harness.print_log(cluster.describe_copies(segment))
        return f"no commit for {TIMEOUT_SECONDS} s after the loss of storage-b1 and site c"


harness.run_case(find_fault)
