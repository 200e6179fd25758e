#!/usr/bin/python3
"""A storage node has moved to a new host with an empty disk, and its former host starts while the new one reboots.

Expected: the node runs on the new host again, and can later be moved back as documented. In the control the former
host stays down.
"""
import os
import shutil

from harness import check_result, insert_rows, run_case, wait_until

NODE = "storage-c1"
FORMER = NODE + "_former"


def find_fault(cluster, is_control):
    cluster.create_cluster()
    insert_rows(cluster.open_connection(), 0, 1000)
    cluster.kill_processes(NODE)
    cluster.remove_marker(NODE)
    os.rename(cluster.get_directory(NODE), cluster.get_directory(FORMER))
    original_table = cluster.tables[NODE]
    cluster.define_process(NODE)
    check_result(cluster.write_cluster_file())
    cluster.deploy_processes(NODE)
    cluster.check_command("status", "--wait", "90")
    cluster.stop_processes(NODE)
    cluster.remove_marker(NODE)
    if not is_control:
        cluster.start_process(FORMER)
        wait_until(lambda: not cluster.is_running(FORMER), 30)
    cluster.start_process(NODE)
    if not cluster.is_healthy(90) or wait_until(lambda: not cluster.is_running(NODE), 3):
        return f"expected a healthy node on the listed host, which logs: {cluster.read_log_lines(NODE)[-1]}"

    cluster.stop_processes(NODE)
    cluster.tables[NODE] = original_table
    check_result(cluster.write_cluster_file())
    shutil.copytree(os.path.join(cluster.admin_directory, NODE), cluster.get_directory(FORMER), dirs_exist_ok=True)
    cluster.start_process(FORMER)
    if not cluster.is_healthy(90):
        return f"expected a healthy node after the move back, which logs: {cluster.read_log_lines(FORMER)[-1]}"
    cluster.check_command("verify")
    return None


if __name__ == "__main__":
    run_case(find_fault)
