#!/usr/bin/python3
"""A server's move is abandoned while etcd answers. etcd is restored from an earlier backup, and the target boots.

Expected: the listed server keeps running. The control restarts etcd without the restore.
"""
# xfail: known issue
import os
import shutil
import time

from harness import Cluster, check_result, run_case, wait_until

SERVER = "server-c1"
TARGET = SERVER + "_target"


def start_members(cluster: Cluster) -> None:
    for name in cluster.list_names("etcd"):
        cluster.start_process(name)
    cluster.check_command("status", "--wait", "45")


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    time.sleep(2)
    members = cluster.list_names("etcd")
    cluster.stop_processes(*members)
    for name in members:
        shutil.copytree(cluster.get_directory(name), cluster.get_directory(name) + ".backup")
    start_members(cluster)
    original_table = cluster.tables[SERVER]
    cluster.define_process(SERVER)
    check_result(cluster.write_cluster_file())
    shutil.copytree(os.path.join(cluster.admin_directory, SERVER), cluster.get_directory(TARGET))
    cluster.tables[SERVER] = original_table
    if "reverted move" in (warnings := cluster.write_cluster_file().stderr):
        raise RuntimeError(f"expected no warning, got {warnings!r}")
    cluster.stop_processes(*members)
    for name in () if is_control else members:
        shutil.rmtree(cluster.get_directory(name))
        shutil.move(cluster.get_directory(name) + ".backup", cluster.get_directory(name))
        cluster.remove_marker(name)
    start_members(cluster)
    cluster.start_process(TARGET)
    wait_until(lambda: not (cluster.is_running(SERVER) and cluster.is_running(TARGET)), 30)
    exit_statuses = {name: cluster.processes[name].poll() for name in (SERVER, TARGET)}
    expected_statuses = {SERVER: None, TARGET: 0}
    return None if exit_statuses == expected_statuses else f"expected {expected_statuses}, got {exit_statuses}"


if __name__ == "__main__":
    run_case(find_fault)
