#!/usr/bin/python3
"""`certificates revoke admin` makes a running `status --wait` fail, although admin/credentials.pem is valid.

Usage: NAME.py BINARY [control]. The control revokes nothing.
"""
import subprocess
import time

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    cluster.stop_processes("controller-c1")
    command = [cluster.binary, "status", "--wait", "60", "--dir", cluster.admin_directory]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        time.sleep(0.3)
        if not is_control:
            cluster.check_command("certificates", "revoke", "admin")
        time.sleep(7)
        cluster.start_process("controller-c1")
        stderr = process.communicate()[1]
    cluster.check_command("status", "--wait", "30")
    return None if process.returncode == 0 else f"`status --wait` failed: {stderr.splitlines()[-1]}"


if __name__ == "__main__":
    run_case(find_fault)
