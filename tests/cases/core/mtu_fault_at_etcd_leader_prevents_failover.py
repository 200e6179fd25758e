#!/usr/bin/python3
"""The site of the writer and of etcd's leader drops packets over 1,400 bytes. Another site must take over.

The control puts the writer, and the fault, in a site without etcd's leader. Needs root.
"""
import harness
from site_network import NetworkCluster

TIMEOUT_SECONDS = 45


def find_fault(is_control):
    with NetworkCluster(nodes_per_site=4, segment_count=24) as cluster:
        cluster.create_rows(10)
        leader_site = cluster.find_etcd_leader_site()
        site = min(set("abc") - {leader_site}) if is_control else leader_site
        cluster.activate_controller(site)
        cluster.move_writer(site)
        cluster.drop_large_packets(site)
        cluster.start_drain(f"storage-{site}1")
        # A running writer could also block the failover: see mtu_fault_hides_switchover_from_writer.py.
        cluster.run_local("kill", f"server-{site}1")
        if not cluster.wait_for_commit(TIMEOUT_SECONDS):
            print(cluster.run_command("status", check=False).stdout)
            return f"no commit within {TIMEOUT_SECONDS} s, although two sites have no fault"
        harness.print_log("etcd's leader: site", cluster.find_etcd_leader_site())
        cluster.restore_links()
        cluster.run_local("start", f"server-{site}1")
        if not cluster.is_healthy(120):
            return f"not healthy 120 s after the fault's end: {cluster.get_status_line()}"
        harness.print_log(cluster.get_status_line())
        return None


harness.run_case(find_fault)
