#!/usr/bin/python3
"""`hexad init` overwrites every intact ca.crt with a truncated admin/ca.crt, and exits with status 0.

Usage: NAME.py BINARY [control]. The control does not truncate the file.
"""
from pathlib import Path

from harness import Cluster, run_case, wait_until


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    authority_file = Path(cluster.admin_directory, "admin", "ca.crt")
    certificate = authority_file.read_text()
    if not is_control:
        authority_file.write_text(certificate[: len(certificate) // 2])
    exit_status = cluster.run_command("init").returncode
    copies = [Path(cluster.admin_directory, name, "ca.crt").read_text() for name in cluster.tables]
    damaged_count = len(copies) - copies.count(certificate)
    cluster.stop_processes("storage-a1")
    cluster.deploy_processes("storage-a1")
    wait_until(lambda: not cluster.is_running("storage-a1"), 3)
    if damaged_count == 0:
        return None
    print(cluster.read_log_lines("storage-a1")[-1])
    return f"init exited with status {exit_status}, and damaged {damaged_count} of {len(copies)} copies of ca.crt"


if __name__ == "__main__":
    run_case(find_fault)
