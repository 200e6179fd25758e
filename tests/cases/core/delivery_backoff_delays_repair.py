#!/usr/bin/python3
"""A node whose link from the writer failed three times for 14 s takes no repair for minutes after the link recovers.

Three other nodes then die. Segments with four live copies must be rebuilt at once (A7). The control drops
no packets. Needs root.
"""
import time

import harness
from link_faults import LinkFaultCluster

LINK_FAULT_COUNT = 3
TIMEOUT_SECONDS = 40


def find_fault(is_control: bool) -> str | None:
    with LinkFaultCluster(nodes_per_site=3, segment_count=6) as cluster:
        cluster.create_rows(10)
        cluster.activate_controller("b")
        cluster.move_writer("a")
        for _ in range(0 if is_control else LINK_FAULT_COUNT):
            cluster.drop_packets("a", "b", f"tcp dport {cluster.get_process_config('storage-b3')['port']}")
            time.sleep(14)
            cluster.run_nft("b", "delete table ip mtu_fault")
            time.sleep(5)
        harness.require_condition("a healthy cluster", lambda: cluster.is_healthy(10) and cluster.try_commit())
        cluster.run_local("kill", "storage-b1", "storage-c1", "storage-c2")
        start_time = time.monotonic()
        is_repaired = harness.wait_until(lambda: cluster.is_repaired("storage-b1"), TIMEOUT_SECONDS)
        harness.print_log(f"is_repaired={is_repaired} after {time.monotonic() - start_time:.1f} s")
        if is_repaired:
            return None
        harness.print_log(cluster.run_command("status").stdout)
        for segment in range(6):
            harness.print_log(cluster.describe_copies(segment))
        return f"the copies of storage-b1 are not rebuilt after {TIMEOUT_SECONDS} s, although storage-b3 is healthy"


harness.run_case(find_fault)
