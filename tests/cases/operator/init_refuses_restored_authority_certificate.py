#!/usr/bin/python3
"""After `init` has copied an altered admin/ca.crt, it refuses the original, and the documented remedy keeps the damage.

Usage: NAME.py BINARY [control]. The control restores admin/ca.crt without the additional newline.
"""
import shutil
from pathlib import Path

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    # A restored backup has only cluster.toml and admin/.
    for name in cluster.tables:
        shutil.rmtree(Path(cluster.admin_directory, name))
    ca_file = Path(cluster.admin_directory, "admin", "ca.crt")
    ca_file.write_text(ca_file.read_text() + ("" if is_control else "\n"))
    cluster.run_command("init")
    shutil.copy(Path(cluster.get_directory("storage-a1"), "ca.crt"), ca_file)
    result = cluster.run_command("init")
    if result.returncode == 0:
        return None
    shutil.copy(Path(cluster.admin_directory, "etcd-a1", "ca.crt"), ca_file)
    cluster.check_command("init")
    cluster.stop_processes("storage-a1")
    cluster.deploy_processes("storage-a1")
    print(f"healthy with the only ca.crt that init accepts: {cluster.is_healthy(10)}")
    print(cluster.read_log_lines("storage-a1")[-1])
    return f"init refuses the ca.crt of a running process: {result.stderr}"


if __name__ == "__main__":
    run_case(find_fault)
