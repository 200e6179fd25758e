#!/usr/bin/python3
"""A move of a server and a controller is prepared, and reverted in the cluster file before the new hosts have started.

The listed processes have run throughout, with their first certificates. Later the unlisted hosts boot once.
Expected: the listed processes keep running. In the control the unlisted hosts stay down.
"""
import os
import shutil
import time

from harness import check_result, run_case, wait_until

NAMES = ["server-a1", "controller-a1"]


def find_fault(cluster, is_control):
    cluster.create_cluster()
    time.sleep(2)
    original_tables = dict(cluster.tables)
    for name in NAMES:
        cluster.define_process(name)
    check_result(cluster.write_cluster_file())
    for name in NAMES:
        shutil.copytree(os.path.join(cluster.admin_directory, name), cluster.get_directory(name + "_unlisted"))
    cluster.tables = original_tables
    time.sleep(1)
    check_result(cluster.write_cluster_file())
    cluster.check_command("status", "--wait", "60")

    unlisted_names = [] if is_control else [name + "_unlisted" for name in NAMES]
    for name in unlisted_names:
        cluster.start_process(name)
    wait_until(lambda: not any(map(cluster.is_running, NAMES)), 10)
    cluster.stop_processes(*unlisted_names)
    stopped_names = [name for name in NAMES if not cluster.is_running(name)]
    if not stopped_names:
        cluster.check_command("status", "--wait", "60")
        return None
    for name in stopped_names:
        cluster.start_process(name)
    wait_until(lambda: not any(map(cluster.is_running, stopped_names)), 10)
    exit_statuses = {name: cluster.processes[name].poll() for name in stopped_names}
    log_lines = [line for line in cluster.read_log_lines(stopped_names[0]) if "has moved" in line]
    return f"the listed {stopped_names} stopped; exit statuses after a restart: {exit_statuses}; log: {log_lines[-1:]}"


if __name__ == "__main__":
    run_case(find_fault)
