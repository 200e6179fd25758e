#!/usr/bin/python3
"""If no process's certificate can be verified, `hexad status` reports a healthy cluster as refusing writes.

Usage: NAME.py BINARY [control]. The command uses another certificate authority. The control uses the cluster's own.
"""
import os

from harness import Cluster, check_result, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    if not is_control:
        cluster.admin_directory = cluster.get_directory("new_admin_host")
        os.mkdir(cluster.admin_directory)
        check_result(cluster.write_cluster_file())
    for arguments in (["status"], ["status", "--wait", "3"], ["verify"]):
        result = cluster.run_command(*arguments)
        print(result.stderr)
        if "REFUSED" in result.stdout or (result.returncode != 0 and "certificate" not in result.stderr):
            return f"expected {arguments} to name the certificate error, got:\n{result.stdout}{result.stderr}"
    return None


if __name__ == "__main__":
    run_case(find_fault)
