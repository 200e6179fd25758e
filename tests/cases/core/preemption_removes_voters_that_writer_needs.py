#!/usr/bin/python3
"""The link between sites a and c is cut, and later a node of site b stalls. The only server, in a, must commit.

controller-a is active at first. The control stops controller-b, so that it cannot take over. Needs root.
"""
import os
import time

from link_faults import LinkFaultCluster, harness

TIMEOUT_SECONDS = 30


def find_fault(is_control: bool) -> str | None:
    with LinkFaultCluster(4, 4, replica_count=int(os.environ.get("REPLICA_COUNT", 0))) as cluster:
        cluster.create_rows(10)
        cluster.activate_controller("a")
        cluster.move_writer("a")
        if is_control:
            cluster.run_local("stop", "controller-b")
        cluster.drop_packets("a", "c")
        cluster.drop_packets("c", "a")
        for _ in range(10):
            time.sleep(3)
            harness.print_log(cluster.try_commit(), "controller", cluster.find_controller_site())
        harness.print_log(f"copy_count={len(cluster.list_copy_nodes())}")
        cluster.run_local("pause", "storage-b1")
        time.sleep(2)
        start_time = time.monotonic()
        cluster.wait_for_commit(45)
        outage_seconds = time.monotonic() - start_time + 2
        print(cluster.list_takeovers())
        if outage_seconds > TIMEOUT_SECONDS:
            return f"expected a commit within {TIMEOUT_SECONDS} s of the stall, got none for {outage_seconds:.1f} s"
        return None


harness.run_case(find_fault)
