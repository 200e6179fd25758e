#!/usr/bin/python3
"""With a revoked admin certificate, `hexad status` reports a healthy cluster as stopped and as refusing writes.

Usage: NAME.py BINARY [control]. A backup of admin/ is restored after `certificates revoke admin`. The control does not
revoke the certificate.
"""
import shutil
import time
from pathlib import Path

from harness import Cluster, insert_rows, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    admin_directory = Path(cluster.admin_directory, "admin")
    backup_directory = shutil.copytree(admin_directory, cluster.get_directory("backup"))
    if not is_control:
        cluster.check_command("certificates", "revoke", "admin")
    shutil.copytree(backup_directory, admin_directory, dirs_exist_ok=True)
    time.sleep(6)
    result = cluster.run_command("status")
    insert_rows(cluster.open_connection(), 0, 10)
    if "REFUSED" in result.stdout and "revoked" not in result.stdout + result.stderr:
        return f"a commit succeeds, but status does not name the revocation, and prints:\n{result.stdout}"
    return None


if __name__ == "__main__":
    run_case(find_fault)
