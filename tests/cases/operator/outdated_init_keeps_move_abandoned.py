#!/usr/bin/python3
"""A move is abandoned. `hexad init` runs in a copy of the cluster directory that still lists the move's target.

Expected: the target exits with status 0, and the listed server keeps running. The control omits that `init`.
"""
import os
import shutil
import subprocess
import time

from harness import Cluster, check_result, run_case, wait_until

SERVER = "server-c1"
TARGET = SERVER + "_target"


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    original_table = cluster.tables[SERVER]
    cluster.define_process(SERVER)
    check_result(cluster.write_cluster_file())
    shutil.copytree(os.path.join(cluster.admin_directory, SERVER), cluster.get_directory(TARGET))
    outdated_directory = shutil.copytree(cluster.admin_directory, cluster.get_directory("outdated_admin_host"))
    cluster.tables[SERVER] = original_table
    if "reverted move" in (warnings := cluster.write_cluster_file().stderr):
        raise RuntimeError(f"expected no warning, got {warnings!r}")
    if not is_control:
        subprocess.run([cluster.binary, "init", "--dir", outdated_directory], capture_output=True, check=True)
    cluster.start_process(TARGET)
    wait_until(lambda: not (cluster.is_running(SERVER) and cluster.is_running(TARGET)), 30)
    time.sleep(2)
    exit_statuses = {name: cluster.processes[name].poll() for name in (SERVER, TARGET)}
    expected_statuses = {SERVER: None, TARGET: 0}
    return None if exit_statuses == expected_statuses else f"expected {expected_statuses}, got {exit_statuses}"


if __name__ == "__main__":
    run_case(find_fault)
