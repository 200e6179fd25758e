#!/usr/bin/python3
"""After `hexad metadata rebuild`, a commit appears that a read on the writer had shown as absent after 08007.

Usage: rebuild_revives_absent_commit.py BINARY [control]. The control loses the same storage nodes, but not etcd.
"""
# xfail: known issue
import os
import signal
import time

from cases.support.script import check_setup, print_log, run_case
from integration.harness.protocol_client import ProtocolClient, encode_query
from small_cluster import create_cluster

COMMIT_HOLDERS = ["storage-a1", "storage-a2", "storage-b1"]
DESTROYED_NODES = ["storage-b2", "storage-c1", "storage-c2"]
COUNT_QUERY = "SELECT count(*) FROM payments WHERE id = 2"


def find_fault(is_control):
    with create_cluster(["server.commit_timeout=1s"], segments=1) as cluster:
        client = ProtocolClient.connect_to_dsn(cluster.dsn)
        client.run_query("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
        time.sleep(12)  # The nodes store the volume record, with its engine_name, within 10 s.

        for pid in [cluster.get_pid(node) for node in DESTROYED_NODES]:
            os.kill(pid, signal.SIGSTOP)
        client.send_messages(encode_query("INSERT INTO payments VALUES (2)"))
        reply = client.read_message()
        check_setup(b"C08007" in reply[1], f"expected 08007 for a commit on three copies, got {reply}")
        cluster.run_local("kill", "server-a1", *COMMIT_HOLDERS)
        cluster.run_local("kill", *DESTROYED_NODES)
        cluster.run_local("start", *DESTROYED_NODES)
        first_count = cluster.open_connection(timeout=40).execute(COUNT_QUERY).fetchone()[0]
        print_log(f"the new writer shows row_count={first_count}")
        check_setup(first_count == 0, "expected the new writer to discard the commit")

        cluster.run_local("kill", "server", "controller")
        cluster.run_local("wipe", *DESTROYED_NODES, *([] if is_control else ["etcd"]))
        cluster.run_local("start", "storage", check=False)
        if not is_control:
            print_log(cluster.run_command("metadata", "rebuild").stdout)
        cluster.run_local("start", "all")
        second_count = cluster.open_connection(timeout=40).execute(COUNT_QUERY).fetchone()[0]
        if second_count != first_count:
            return f"expected the final row_count={first_count}, got row_count={second_count}"


run_case(find_fault)
