#!/usr/bin/python3
"""`hexad init` keeps an admin/credentials.pem that is truncated in its private key.

Usage: NAME.py BINARY [control]. The control truncates the file in its certificate.
"""
import os

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    path = os.path.join(cluster.admin_directory, "admin", "credentials.pem")
    os.truncate(path, 100 if is_control else os.path.getsize(path) - 100)
    init_result = cluster.run_command("init")
    result = cluster.run_command("member", "list")
    return f"init exited with {init_result.returncode}, then: {result.stderr}" if result.returncode else None


if __name__ == "__main__":
    run_case(find_fault)
