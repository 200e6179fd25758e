#!/usr/bin/python3
"""Processes that have missed the move of every etcd member never reach etcd again, even with the new process.toml.

Expected: once that file is deployed, the cluster becomes healthy without a restart. The control keeps the port.
"""
import os
import shutil

from harness import check_result, run_case


def find_fault(cluster, is_control):
    cluster.create_cluster()
    members = cluster.list_names("etcd")
    cluster.stop_processes(*members)
    cluster.settings += f"[defaults.etcd]\nport = {7400 if is_control else 7500}\n"
    check_result(cluster.write_cluster_file())
    cluster.deploy_processes(*members)
    for name in cluster.tables:
        shutil.copy(os.path.join(cluster.admin_directory, name, "process.toml"), cluster.get_directory(name))
    if not cluster.is_healthy(60):
        return f"expected a healthy cluster within 60 s of the deployment, got {cluster.check_command('status')}"
    return None


if __name__ == "__main__":
    run_case(find_fault)
