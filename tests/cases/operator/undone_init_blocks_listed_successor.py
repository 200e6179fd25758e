#!/usr/bin/python3
"""A server's host is lost, and its move is prepared. Before the successor's first start, `hexad init` runs with the
outdated cluster file in a copy of the cluster directory. The operator repeats `init` in the current directory.

Expected: the listed successor runs with the current credentials.pem. The control omits the outdated `init`.
"""
import os
import pathlib
import shutil
import subprocess
import time

from harness import Cluster, check_result, run_case, wait_until

SERVER = "server-c1"
SUCCESSOR = SERVER + "_successor"


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    time.sleep(2)
    outdated_text = pathlib.Path(cluster.admin_directory, "cluster.toml").read_text()
    cluster.kill_processes(SERVER)
    cluster.define_process(SERVER)
    check_result(cluster.write_cluster_file())
    if not is_control:
        second_directory = shutil.copytree(cluster.admin_directory, cluster.get_directory("second_admin_host"))
        pathlib.Path(second_directory, "cluster.toml").write_text(outdated_text)
        subprocess.run([cluster.binary, "init", "--dir", second_directory], capture_output=True, check=True)
    cluster.check_command("init")
    shutil.copytree(os.path.join(cluster.admin_directory, SERVER), cluster.get_directory(SUCCESSOR))
    cluster.start_process(SUCCESSOR)
    if not wait_until(lambda: not cluster.is_running(SUCCESSOR), 10):
        return None
    return f"the listed server exited: {[line for line in cluster.read_log_lines(SUCCESSOR) if 'moved' in line]}"


if __name__ == "__main__":
    run_case(find_fault)
