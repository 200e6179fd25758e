#!/usr/bin/python3
"""A move is abandoned while the listed server is down and has never registered its host. The move's target boots.

A server that has only run release 0.2.0 is in the same state as this one, which has never started.
Expected: the target exits with status 0. In the control the listed server has run before.
"""
# xfail: known issue
import os
import shutil
import time

from harness import Cluster, check_result, run_case, wait_until

SERVER = "server-c2"
TARGET = SERVER + "_target"


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    cluster.define_process(SERVER)
    check_result(cluster.write_cluster_file())
    if is_control:
        cluster.deploy_processes(SERVER)
        time.sleep(5)
        cluster.stop_processes(SERVER)
    original_table = cluster.tables[SERVER]
    cluster.define_process(SERVER)
    check_result(cluster.write_cluster_file())
    shutil.copytree(os.path.join(cluster.admin_directory, SERVER), cluster.get_directory(TARGET))
    cluster.tables[SERVER] = original_table
    check_result(cluster.write_cluster_file())
    cluster.start_process(TARGET)
    if not wait_until(lambda: not cluster.is_running(TARGET), 15):
        return f"expected {TARGET} to exit within 15 s"
    if cluster.processes[TARGET].poll() != 0:
        raise RuntimeError(f"{TARGET} failed: {cluster.read_log_lines(TARGET)[-1]}")
    return None


if __name__ == "__main__":
    run_case(find_fault)
