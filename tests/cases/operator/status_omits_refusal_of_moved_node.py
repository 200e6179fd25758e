#!/usr/bin/python3
"""A node moves, its new host fails, and the cluster file is reverted. The listed host starts with its first directory.

Expected: the node runs, or `hexad status` repeats its refusal. The control also copies the new credentials.pem.
"""
import os
import shutil
import time

from harness import check_result, run_case, wait_until

NODE = "storage-c1"
SUCCESSOR = NODE + "_successor"


def find_fault(cluster, is_control):
    cluster.create_cluster()
    time.sleep(2)
    cluster.stop_processes(NODE)
    original_table = cluster.tables[NODE]
    cluster.define_process(NODE)
    check_result(cluster.write_cluster_file())
    shutil.copytree(os.path.join(cluster.admin_directory, NODE), cluster.get_directory(SUCCESSOR))
    cluster.start_process(SUCCESSOR)
    cluster.check_command("status", "--wait", "90")
    time.sleep(2)
    cluster.kill_processes(SUCCESSOR)
    cluster.tables[NODE] = original_table
    check_result(cluster.write_cluster_file())
    if is_control:
        cluster.deploy_processes(NODE)
    else:
        cluster.start_process(NODE)
    if not wait_until(lambda: not cluster.is_running(NODE), 6):
        cluster.check_command("status", "--wait", "90")
        return None
    if wait_until(lambda: "has moved" in cluster.check_command("status"), 10):
        return None
    return f"status omits the refusal {cluster.read_log_lines(NODE)[-1]}:\n{cluster.check_command('status')}"


if __name__ == "__main__":
    run_case(find_fault)
