#!/usr/bin/python3
"""`hexad node add` replaces a cluster.toml that is a symbolic link, so the link's target never gets the new node.

Usage: NAME.py BINARY [control]. The control uses a regular file.
"""
from pathlib import Path

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    cluster_file = edited_file = Path(cluster.admin_directory, "cluster.toml")
    if not is_control:
        edited_file = cluster_file.rename(cluster.get_directory("versioned.toml"))
        cluster_file.symlink_to(edited_file)
    cluster.check_command("node", "add", "storage-a3", "--site", "a", "--host", cluster.allocate_host())
    has_node = "storage-a3" in edited_file.read_text()
    edited_file.write_text(edited_file.read_text().replace('"32MiB"', '"48MiB"'))
    cluster.check_command("init")
    has_setting = "48MiB" in Path(cluster.admin_directory, "storage-a1", "process.toml").read_text()
    if has_node and has_setting:
        return None
    return f"the operator's file lists the node: {has_node}; init applies a later edit of it: {has_setting}"


if __name__ == "__main__":
    run_case(find_fault)
