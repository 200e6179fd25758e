#!/usr/bin/python3
"""A member whose rejoin fails at every start keeps the join lock, so another rebooted member never rejoins.

Usage: NAME.py BINARY [control]. The peer port of etcd-a1 is in use. The control leaves etcd-a1 stopped.
"""
import socket
import time
from urllib.parse import urlsplit

from harness import Cluster, run_case

TIMEOUT_SECONDS = 55


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster(members_per_site=3)
    peer_url = urlsplit(dict(cluster.list_voters())["etcd-a1"])
    time.sleep(5)
    cluster.stop_processes("etcd-a1", "etcd-b1")
    cluster.remove_marker("etcd-a1")
    cluster.remove_marker("etcd-b1")
    with socket.create_server((peer_url.hostname, peer_url.port)):
        reboot_time = time.monotonic() + 6
        while time.monotonic() < reboot_time + TIMEOUT_SECONDS:
            time.sleep(2)
            if not is_control and not cluster.is_running("etcd-a1"):
                cluster.start_process("etcd-a1")
            if time.monotonic() < reboot_time:
                continue
            if not cluster.is_running("etcd-b1"):
                cluster.start_process("etcd-b1")
            elif "etcd-b1" not in str(cluster.get_status()["unhealthy_etcd_members"]):
                return None
    print(*cluster.read_log_lines("etcd-a1")[-4:], *cluster.read_log_lines("etcd-b1")[-4:], sep="\n")
    return f"etcd-b1 has not rejoined {TIMEOUT_SECONDS} s after its reboot"


if __name__ == "__main__":
    run_case(find_fault)
