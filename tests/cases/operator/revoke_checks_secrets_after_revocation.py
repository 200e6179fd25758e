#!/usr/bin/python3
"""With an empty admin/password or ca.key, `certificates revoke` revokes an etcd member, and leaves it a voter.

Usage: NAME.py BINARY [control]. The control keeps both files.
"""
from pathlib import Path

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    faults = [("etcd-c1", "password", "has no password"), ("etcd-c1", "ca.key", "ca.key"),
              ("admin", "ca.key", "ca.key")]
    for holder, name, expected_error in [] if is_control else faults:
        file = Path(cluster.admin_directory, "admin", name)
        contents = file.read_text()
        file.write_text("")
        result = cluster.run_command("certificates", "revoke", holder)
        if "Revoked" in result.stdout or expected_error not in result.stderr:
            return f"expected only an error about {name}, got: {result.stdout}{result.stderr}"
        file.write_text(contents)
    cluster.check_command("certificates", "revoke", "etcd-c1")
    return None


if __name__ == "__main__":
    run_case(find_fault)
