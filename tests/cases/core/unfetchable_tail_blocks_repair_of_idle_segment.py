#!/usr/bin/python3
"""As unfetchable_tail_blocks_repair.py, with four segments, so that VDL is above a segment's last durable chunk.

The learner never finishes filling, so no server gets a write quorum. The control rolls back instead of committing.
Needs root.
"""
import os
import time

from link_faults import LinkFaultCluster, harness

TIMEOUT_SECONDS = 45


def find_fault(is_control: bool) -> str | None:
    with LinkFaultCluster(nodes_per_site=3, segment_count=4) as cluster:
        cluster.create_rows(10)
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE notes (id bigint PRIMARY KEY, body text)")
            with connection.cursor().copy("COPY notes FROM STDIN") as copy:
                for row_id in range(6000):
                    copy.write_row((row_id, os.urandom(500).hex()))
        leader_site = cluster.find_etcd_leader_site()
        faulty_site, node_site = sorted(set("abc") - {leader_site})
        cluster.activate_controller(leader_site)
        cluster.move_writer(faulty_site)
        nodes = harness.require_condition("a status", cluster.list_copy_nodes)
        failed_node = max((node for node in nodes if node.startswith(f"storage-{node_site}")), key=nodes.count)
        connection = cluster.open_connection()
        connection.execute("UPDATE notes SET body = 'x' WHERE id = 1")
        connection.execute("BEGIN")
        for row_id in range(0, 6000, 50):
            connection.execute("UPDATE notes SET body = %s WHERE id = %s", [os.urandom(500).hex(), row_id])
        cluster.drop_large_packets(faulty_site)
        connection.pgconn.send_query(b"ROLLBACK" if is_control else b"COMMIT")
        time.sleep(1.5)
        for segment in range(4):
            harness.print_log({copy["node"]: copy["scl"] for copy in cluster.list_copies(segment)})
        cluster.run_local("kill", failed_node)
        if is_control:
            time.sleep(15)
        if cluster.wait_for_commit(TIMEOUT_SECONDS):
            return None
        print(cluster.run_command("status", check=False).stdout, *map(cluster.describe_copies, range(4)), sep="\n")
        cluster.run_local("kill", *(f"storage-{faulty_site}{index}" for index in (1, 2, 3)))
        cluster.wait_for_commit(15)
        return f"expected a commit within {TIMEOUT_SECONDS} s of the failure of {failed_node}, got none"


harness.run_case(find_fault)
