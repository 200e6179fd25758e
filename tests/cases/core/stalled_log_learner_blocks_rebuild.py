#!/usr/bin/python3
"""log-a4, a standby, cannot connect to other nodes. log-a1 restarts on an empty disk, and its voter is never rebuilt.

Usage: stalled_log_learner_blocks_rebuild.py BINARY [control]     (needs root)
The control drops no packets.
"""
import subprocess
import harness
from link_faults import GROUP_ID, LinkFaultCluster

TIMEOUT_SECONDS = 75


def drop_peer_connections(cluster, node):
    """Drops the packets that `node` sends to the ports of other storage nodes, as their firewalls would."""
    cluster.run_local("stop", node)
    subprocess.run([cluster.binary, "local", "start", node, "--dir", cluster.directory], group=GROUP_ID, check=True)
    ports = ",".join({entry["address"].split(":")[1] for entry in cluster.get_status()["nodes"]})
    cluster.run_nft("a", "add table ip peer_fault; "
                    "add chain ip peer_fault output { type filter hook output priority 0; }; "
                    f"add rule ip peer_fault output meta skgid {GROUP_ID} tcp dport {{ {ports} }} drop")


def count_live_voters(cluster):
    return cluster.get_status()["log_segment"]["live_voter_count"]


def find_fault(is_control):
    cluster = LinkFaultCluster(2, segment_count=1, replica_count=0)
    cluster.up_arguments.append("--log-nodes")
    with cluster:
        cluster.create_rows(10)
        cluster.run_command("node", "add", "log-a4", "--site", "a", "--role", "log")
        harness.require_condition("a healthy cluster", lambda: cluster.is_healthy(10))
        if not is_control:
            drop_peer_connections(cluster, "log-a4")
        harness.require_condition("a healthy cluster", lambda: cluster.is_healthy(10))
        cluster.run_local("wipe", "log-a1")
        harness.require_condition("8 live log voters", lambda: count_live_voters(cluster) == 8)
        cluster.run_local("start", "log-a1")
        if harness.wait_until(lambda: cluster.try_commit() and count_live_voters(cluster) == 9, TIMEOUT_SECONDS):
            return None
        membership, _ = cluster.list_log_matches("controller", r"(segment 4294967295 epoch .*learners \[.+\])")[-1]
        return f"expected 9 live log voters within {TIMEOUT_SECONDS} s, got {count_live_voters(cluster)}: {membership}"


harness.run_case(find_fault)
