#!/usr/bin/python3
"""With an empty admin/password, `member replace` removes the voter, and only then fails.

Usage: NAME.py BINARY [control]. The control keeps the password.
"""
from pathlib import Path

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    if not is_control:
        Path(cluster.admin_directory, "admin", "password").write_text("")
    result = cluster.run_command("member", "replace", "etcd-c1")
    voter_names = [name for name, _ in cluster.list_voters()]
    if result.returncode == 0 or "etcd-c1" in voter_names:
        return None
    return f"the voters are {voter_names}, but the command failed, and printed only: {result.stdout}{result.stderr}"


if __name__ == "__main__":
    run_case(find_fault)
