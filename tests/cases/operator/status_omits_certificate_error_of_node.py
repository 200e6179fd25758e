#!/usr/bin/python3
"""`status` lists a running storage node with an expired certificate as down, without the documented warning.

Usage: NAME.py BINARY [control]. In the control, a server's certificate expires. Needs libfaketime.
"""
import glob
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    name = "server-c1" if is_control else "storage-a1"
    environment = os.environ | {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": f"-{86_400 - 12}",
        "DONT_FAKE_MONOTONIC": "1",
    }
    command = [cluster.binary, "certificates", "renew", "--days", "1", "--dir", cluster.admin_directory]
    subprocess.run(command, env=environment, check=True, capture_output=True, timeout=30)
    shutil.copy(Path(cluster.admin_directory, name, "credentials.pem"), cluster.get_directory(name))
    cluster.check_command("certificates", "renew")
    time.sleep(13)
    # Open connections are unaffected by the expiry.
    for controller_name in cluster.list_names("controller"):
        cluster.stop_processes(controller_name)
        cluster.start_process(controller_name)
    time.sleep(15)
    assert cluster.is_running(name)
    result = cluster.run_command("status")
    output = result.stdout + result.stderr
    return None if "certificate" in output else f"expected a certificate warning for {name}, got:\n{output}"


if __name__ == "__main__":
    run_case(find_fault)
