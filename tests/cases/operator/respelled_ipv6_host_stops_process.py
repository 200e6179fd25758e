#!/usr/bin/python3
"""The IPv6 hosts of three processes change to another spelling and back, with `hexad init` and a restart each.

Usage: NAME.py BINARY [control]. The control keeps the spelling. Needs root.
"""
import os
import subprocess
import sys
import time

from harness import Cluster, check_result, run_case

NAMES = ["server-c1", "storage-c1", "controller-c1"]


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    def allocate_host() -> str:
        cluster.address_count += 1
        host = f"fd00::{cluster.address_count}"
        subprocess.run(["ip", "address", "add", f"{host}/128", "dev", "lo", "nodad"], check=True)
        return host

    cluster.allocate_host = allocate_host
    cluster.create_cluster()
    original_tables = dict(cluster.tables)
    for prefix in ("fd00::" if is_control else "fd00:0::", "fd00::"):
        for name in NAMES:
            cluster.tables[name] = original_tables[name].replace("fd00::", prefix)
        check_result(cluster.write_cluster_file())
        cluster.stop_processes(*NAMES)
        cluster.deploy_processes(*NAMES)
        time.sleep(4)
        lines = [line for name in NAMES for line in cluster.read_log_lines(name) if "has moved" in line]
        if lines:
            return f"expected running processes with the prefix {prefix}, got {lines}"
        cluster.check_command("status", "--wait", "60")
    return None


if __name__ == "__main__":
    if "HEXAD_CASE_NAMESPACE" not in os.environ:
        if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
            sys.exit(2)
        os.environ["HEXAD_CASE_NAMESPACE"] = "1"
        setup = 'mount -t tmpfs tmpfs /dev/shm && ip link set lo up || exit 2; exec "$@"'
        os.execvp("unshare", ["unshare", "--net", "--mount", "sh", "-c", setup, "sh", sys.executable, *sys.argv])
    run_case(find_fault)
