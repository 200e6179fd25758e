#!/usr/bin/python3
"""After a reverted move, a server moves while etcd is paused. `hexad init` then runs on outdated files.

Expected: each time only the former process exits, and the moved one keeps running, also after a restart.
"""
import os
import shutil
import subprocess

import move_reverted_without_etcd_stops_listed_process as reverted_move
from harness import check_result, run_case, wait_until

SERVER = reverted_move.SERVER
SUCCESSOR = SERVER + "_successor"


def find_fault(cluster, is_control):
    if fault := reverted_move.find_fault(cluster, is_control=True):
        return fault
    outdated_table = cluster.tables[SERVER]
    outdated_directory = shutil.copytree(cluster.admin_directory, cluster.get_directory("outdated_admin_host"))
    cluster.define_process(SERVER)
    if "reverted move" in (warnings := reverted_move.initialize_without_etcd(cluster)):
        return f"expected no request to etcd for a move to a new host, got {warnings!r}"
    shutil.copytree(os.path.join(cluster.admin_directory, SERVER), cluster.get_directory(SUCCESSOR))
    cluster.start_process(SUCCESSOR)
    if not wait_until(lambda: cluster.processes[SERVER].poll() == 0, 40):
        return f"expected exit status 0 of {SERVER}, got {cluster.processes[SERVER].poll()}"

    cluster.stop_processes(SUCCESSOR)
    if not is_control:
        subprocess.run([cluster.binary, "init", "--dir", outdated_directory], capture_output=True, check=True)
        cluster.tables[SERVER] = outdated_table
        check_result(cluster.write_cluster_file())
    expected_statuses = {SERVER: 0, reverted_move.UNLISTED: 0, SUCCESSOR: None}
    for name, expected_status in expected_statuses.items():
        cluster.start_process(name)
        wait_until(lambda: not cluster.is_running(name), 5 if expected_status is None else 30)
    exit_statuses = {name: cluster.processes[name].poll() for name in expected_statuses}
    return None if exit_statuses == expected_statuses else f"expected {expected_statuses}, got {exit_statuses}"


if __name__ == "__main__":
    run_case(find_fault)
