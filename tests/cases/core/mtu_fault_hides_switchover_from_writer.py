#!/usr/bin/python3
"""The writer's site drops packets over 1,400 bytes, and memberships change. Another site must take over.

etcd's leader is in another site. The control changes no membership. Needs root.
"""
import harness
from site_network import NetworkCluster

TIMEOUT_SECONDS = 45


def find_fault(is_control):
    with NetworkCluster(nodes_per_site=4, segment_count=24) as cluster:
        cluster.create_rows(10)
        site = min(set("abc") - {cluster.find_etcd_leader_site()})
        cluster.activate_controller(site)
        cluster.move_writer(site)
        cluster.drop_large_packets(site)
        if not is_control:
            cluster.start_drain(f"storage-{site}1")
        if cluster.wait_for_commit(TIMEOUT_SECONDS):
            return None
        print(cluster.run_command("status", check=False).stdout)
        return f"no commit within {TIMEOUT_SECONDS} s, although two sites have no fault"


harness.run_case(find_fault)
