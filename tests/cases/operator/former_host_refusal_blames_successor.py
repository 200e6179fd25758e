#!/usr/bin/python3
"""A node moves as documented. Its successor dies, and the former host boots once and is then disabled.

Expected: `status` does not say that the listed node refuses to start. In the control the former host does not boot.
"""
import os
import shutil
import time

from harness import Cluster, check_result, run_case, wait_until

NODE = "storage-c1"
SUCCESSOR = NODE + "_successor"


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    time.sleep(2)
    cluster.stop_processes(NODE)
    cluster.define_process(NODE)
    check_result(cluster.write_cluster_file())
    shutil.copytree(os.path.join(cluster.admin_directory, NODE), cluster.get_directory(SUCCESSOR))
    cluster.start_process(SUCCESSOR)
    cluster.check_command("status", "--wait", "90")
    time.sleep(2)
    cluster.kill_processes(SUCCESSOR)
    if not is_control:
        cluster.start_process(NODE)
        if not wait_until(lambda: not cluster.is_running(NODE), 30):
            raise RuntimeError("expected the former host to refuse to start")
    time.sleep(10)
    wait = cluster.get_status()["wait"]
    if "refuses to start" not in wait:
        return None
    return f"the listed host has refused nothing, but status says:\n{cluster.check_command('status')}"


if __name__ == "__main__":
    run_case(find_fault)
