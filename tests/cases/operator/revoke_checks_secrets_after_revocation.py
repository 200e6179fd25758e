#!/usr/bin/python3
"""With an empty admin/password, `certificates revoke` revokes an etcd member's certificate, and leaves it a voter.

Usage: NAME.py BINARY [control]. The control keeps the password.
"""
from pathlib import Path

from harness import Cluster, check_result, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    if not is_control:
        Path(cluster.admin_directory, "admin", "password").write_text("")
    result = cluster.run_command("certificates", "revoke", "etcd-c1")
    if "has no password" not in result.stderr:
        check_result(result)
    elif "Revoked" in result.stdout:
        return f"the command failed after the revocation: {result.stdout}{result.stderr}"
    return None


if __name__ == "__main__":
    run_case(find_fault)
