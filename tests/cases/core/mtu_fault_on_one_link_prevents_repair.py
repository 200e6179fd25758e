#!/usr/bin/python3
"""Only the link between the controller's site and a second site drops large packets, and a node of the second dies.

Repair must finish. The control has the active controller in the third site, whose links have no fault. Needs root.
"""
import harness
from site_network import NetworkCluster

TIMEOUT_SECONDS = 45


def find_fault(is_control):
    with NetworkCluster(nodes_per_site=3, segment_count=4) as cluster:
        cluster.create_rows(10)
        leader_site = cluster.find_etcd_leader_site()
        node_site, controller_site = sorted(set("abc") - {leader_site})
        cluster.move_writer(leader_site)
        cluster.activate_controller(leader_site if is_control else controller_site)
        nodes = harness.require_condition("a status", cluster.list_copy_nodes)
        failed_node = min((f"storage-{node_site}{index}" for index in (1, 2, 3)), key=nodes.count)
        cluster.drop_large_packets(controller_site, peer_sites=node_site)
        cluster.run_local("kill", failed_node)
        if not harness.wait_until(lambda: cluster.is_repaired(failed_node), TIMEOUT_SECONDS):
            print(cluster.run_command("status", check=False).stdout)
            return f"{failed_node} still has copies {TIMEOUT_SECONDS} s after its failure"
        harness.print_log("repaired by the controller of site", cluster.find_controller_site())
        return None


harness.run_case(find_fault)
