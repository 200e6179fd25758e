#!/usr/bin/python3
"""The active controller's site drops packets over 1,400 bytes, and a node of another site dies. Repair must finish.

etcd's leader and the writer are in other sites. The control has the active controller in another site too. Needs root.
"""
import harness
from site_network import NetworkCluster

TIMEOUT_SECONDS = 90


def find_fault(is_control):
    # At this size a node's snapshot exceeds 1,400 bytes, and its status and the controller's etcd transactions do not.
    with NetworkCluster(nodes_per_site=3, segment_count=4) as cluster:
        cluster.create_rows(10)
        site = min(set("bc") - {cluster.find_etcd_leader_site()})
        cluster.activate_controller("a" if is_control else site)
        nodes = harness.require_condition("a status", cluster.list_copy_nodes)
        failed_node = min(("storage-a1", "storage-a2", "storage-a3"), key=nodes.count)
        cluster.drop_large_packets(site)
        harness.require_condition(f"a commit without site {site}", cluster.try_commit)
        cluster.run_local("kill", failed_node)
        if not harness.wait_until(lambda: cluster.is_repaired(failed_node), TIMEOUT_SECONDS):
            print(cluster.run_command("status", check=False).stdout)
            return f"{failed_node} still has copies {TIMEOUT_SECONDS} s after its failure"
        harness.print_log("repaired by the controller of site", cluster.find_controller_site())
        return None if cluster.wait_for_commit(TIMEOUT_SECONDS) else "no commit after the repair"


harness.run_case(find_fault)
