#!/usr/bin/python3
"""`hexad copy replace` and the controller request and abandon a move in turn, several times a second.

The site has three nodes: the source, a draining voter, and a spare node with a delivery fault (an MTU fault).
Usage: copy_replace_repeats_abandoned_move.py BINARY [control]
The control drains no node. Needs root.
"""
import subprocess
import time

import harness
from link_faults import LinkFaultCluster

DURATION_SECONDS = 20
MAX_EPOCH_COUNT = 10


def get_epoch(cluster):
    return max(int(epoch) for epoch, _ in cluster.list_log_matches("controller", r"segment 0 epoch (\d+)"))


def find_fault(is_control):
    with LinkFaultCluster(3, segment_count=1, replica_count=0) as cluster:
        cluster.create_rows(50)
        faulty_node = cluster.list_copies(site="b")[0]["node"]
        cluster.drop_node_packets(faulty_node, "meta length gt 1400")
        harness.require_condition(
            f"no copy on {faulty_node}", lambda: cluster.try_commit() and cluster.is_repaired(faulty_node), 90)
        source_node, other_node = (copy["node"] for copy in cluster.list_copies(site="b"))
        if not is_control:
            cluster.start_drain(other_node)
        first_epoch = get_epoch(cluster)
        command = subprocess.Popen([cluster.binary, "copy", "replace", "0", source_node, "--dir", cluster.directory])
        cluster.extra_processes.append(command)
        time.sleep(DURATION_SECONDS)
        epoch_count = get_epoch(cluster) - first_epoch
        harness.print_log(f"epoch_count={epoch_count} exit_status={command.poll()} commit on {cluster.try_commit()}")
        return f"{epoch_count} memberships in {DURATION_SECONDS} s" if epoch_count > MAX_EPOCH_COUNT else None


harness.run_case(find_fault)
