#!/usr/bin/python3
"""The writer's site drops large packets, a commit reaches only that site's copies, and a node of another site dies.

The learner never finishes filling, so no server gets a write quorum. The control has no such commit. Needs root.
"""
import os
import time

from link_faults import LinkFaultCluster, harness

TIMEOUT_SECONDS = 45


def find_fault(is_control: bool) -> str | None:
    with LinkFaultCluster(nodes_per_site=3, segment_count=1) as cluster:
        cluster.create_rows(10)
        leader_site = cluster.find_etcd_leader_site()
        faulty_site, node_site = sorted(set("abc") - {leader_site})
        cluster.activate_controller(leader_site)
        cluster.move_writer(faulty_site)
        nodes = harness.require_condition("a status", cluster.list_copy_nodes)
        failed_node = next(node for node in nodes if node.startswith(f"storage-{node_site}"))
        connection = cluster.open_connection()
        connection.execute("BEGIN")
        connection.execute("INSERT INTO items VALUES (100, %s)", [os.urandom(1500).hex()])
        cluster.drop_large_packets(faulty_site)
        connection.pgconn.send_query(b"ROLLBACK" if is_control else b"COMMIT")
        time.sleep(1.5)
        harness.print_log({copy["node"]: copy["scl"] for copy in cluster.list_copies()})
        cluster.run_local("kill", failed_node)
        if is_control:
            time.sleep(15)
        if cluster.wait_for_commit(TIMEOUT_SECONDS):
            return None
        print(cluster.run_command("status", check=False).stdout, *cluster.list_copies(), sep="\n")
        cluster.run_local("kill", *(f"storage-{faulty_site}{index}" for index in (1, 2, 3)))
        cluster.wait_for_commit(15)
        return f"expected a commit within {TIMEOUT_SECONDS} s of the failure of {failed_node}, got none"


harness.run_case(find_fault)
