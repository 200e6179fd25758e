#!/usr/bin/python3
"""A running storage node does not exit after `node remove`, because etcd refuses its certificate before its next read.

Expected: each of three removed nodes exits with status 0. The control gives each one an unrevoked certificate.
"""
import os
import shutil

from harness import run_case, wait_until

NAMES = ["storage-a3", "storage-b3", "storage-c3"]


def find_fault(cluster, is_control):
    cluster.create_cluster(nodes_per_site=3)
    for name in NAMES:
        cluster.check_command("node", "drain", name)
        cluster.check_command("node", "remove", name)
    if is_control:
        cluster.write_cluster_file()
        cluster.check_command("certificates", "renew")
        for name in NAMES:
            shutil.copy(os.path.join(cluster.admin_directory, name, "credentials.pem"), cluster.get_directory(name))
    wait_until(lambda: not any(map(cluster.is_running, NAMES)), 30)
    statuses = {name: cluster.processes[name].poll() for name in NAMES}
    if set(statuses.values()) == {0}:
        return None
    return f"expected exit status 0 within 30 s of `node remove`, got {statuses} (None: still running)"


if __name__ == "__main__":
    run_case(find_fault)
