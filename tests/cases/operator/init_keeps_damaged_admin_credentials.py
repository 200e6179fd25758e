#!/usr/bin/python3
"""`hexad init` fails on a truncated admin/credentials.pem if the controllers' directories were moved to their hosts.

Usage: NAME.py BINARY [control]. The control keeps the directories.
"""
import os
import shutil

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    for name in [] if is_control else cluster.list_names("controller"):
        shutil.rmtree(os.path.join(cluster.admin_directory, name))
    os.truncate(os.path.join(cluster.admin_directory, "admin", "credentials.pem"), 0)
    result = cluster.run_command("init")
    if result.returncode != 0:
        return f"expected init to issue new credentials, got status {result.returncode}: {result.stderr}"
    cluster.check_command("member", "list")
    return None


if __name__ == "__main__":
    run_case(find_fault)
