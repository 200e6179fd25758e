#!/usr/bin/python3
"""`node replace --directory ./disk` adds the node, and then rejects the table that it has just written.

The control passes the same directory as `disk`.
"""
import os
import random
import subprocess

from harness import run_case, wait_until


def find_fault(cluster, is_control):
    cluster.create_cluster()
    command = [cluster.binary, "node", "replace", "storage-a1", "storage-a3", "--host", cluster.allocate_host(),
               "--metrics-port", str(random.randrange(9300, 10000)),
               "--directory", "disk" if is_control else "./disk", "--dir", cluster.admin_directory]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    try:
        credentials_file = os.path.join(cluster.admin_directory, "storage-a3", "credentials.pem")
        if not wait_until(lambda: os.path.exists(credentials_file), 20):
            raise RuntimeError("storage-a3 was not added within 20 s")
        # The command issues the certificate twice. It then waits for the node, unless it fails.
        wait_until(lambda: process.poll() is not None, 3)
        cluster.deploy_processes("storage-a3")
        _, errors = process.communicate(timeout=80)
    finally:
        process.kill()
    return f"the first `node replace` exited with status {process.returncode}: {errors}" if process.returncode else None


if __name__ == "__main__":
    run_case(find_fault)
