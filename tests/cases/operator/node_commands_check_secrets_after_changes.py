#!/usr/bin/python3
"""With a damaged secret, `node add` edits cluster.toml, and `node remove` stops the node, before they fail.

Usage: NAME.py BINARY [control]. The control damages no file.
"""
from pathlib import Path

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster(nodes_per_site=3)
    cluster.check_command("node", "drain", "storage-a3")
    cluster_file = Path(cluster.admin_directory, "cluster.toml")
    for secret_name, arguments in [
        ("ca.key", ["add", "storage-a4", "--site", "a", "--host", cluster.allocate_host()]),
        ("password", ["remove", "storage-a3"]),
    ]:
        secret_file = Path(cluster.admin_directory, "admin", secret_name)
        secret, expected_text = secret_file.read_text(), cluster_file.read_text()
        secret_file.write_text(secret if is_control else "")
        result = cluster.run_command("node", *arguments)
        secret_file.write_text(secret)
        has_changed = cluster_file.read_text() != expected_text or not cluster.is_running("storage-a3")
        if result.returncode != 0 and has_changed:
            return f"`node {arguments[0]}` failed after it had changed the cluster: {result.stderr}"
    return None


if __name__ == "__main__":
    run_case(find_fault)
