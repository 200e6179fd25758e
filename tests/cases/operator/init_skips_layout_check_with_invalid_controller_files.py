#!/usr/bin/python3
"""`hexad init` accepts fewer [[etcd]] tables than etcd has voters if no controller's process.toml is valid.

Usage: NAME.py BINARY [control]. The control leaves the process files valid. Imports tests/cases/operator/harness.py.
"""
import os

from harness import run_case


def find_fault(cluster, is_control):
    cluster.create_cluster(members_per_site=2)
    voter_count = len(cluster.list_voters())
    for name in [] if is_control else cluster.list_names("controller"):
        with open(os.path.join(cluster.admin_directory, name, "process.toml"), "a") as file:
            file.write('\nlog_levl = "debug"\n')
    del cluster.tables["etcd-c2"]
    if cluster.write_cluster_file().returncode != 0:
        return None
    return f"expected init to refuse {len(cluster.list_names('etcd'))} members for {voter_count} voters, got status 0"


if __name__ == "__main__":
    run_case(find_fault)
