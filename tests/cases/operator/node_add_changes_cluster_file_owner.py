#!/usr/bin/python3
"""`node add` as root keeps mode 0600 of cluster.toml but not its owner, who then cannot read it.

Usage: NAME.py BINARY [control]. The control's file has mode 0644. Needs root.
"""
import subprocess
from pathlib import Path

from harness import Cluster, check_result, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    Path(cluster.root_directory).chmod(0o755)
    subprocess.run(["chown", "-R", "nobody", cluster.admin_directory], check=True)
    Path(cluster.admin_directory, "cluster.toml").chmod(0o644 if is_control else 0o600)
    command = [cluster.binary, "status", "--dir", cluster.admin_directory]
    check_result(subprocess.run(command, user="nobody", capture_output=True, text=True))
    cluster.check_command("node", "add", "storage-a3", "--site", "a", "--host", cluster.allocate_host())
    result = subprocess.run(command, user="nobody", capture_output=True, text=True)
    return None if result.returncode == 0 else f"`status` fails for the directory's owner: {result.stderr}"


if __name__ == "__main__":
    run_case(find_fault)
