#!/usr/bin/python3
"""A member whose rejoin fails at every start retakes the join lock, so `member replace` of another member fails.

Usage: NAME.py BINARY [control]. etcd-a1 reboots, finds its peer port in use, and is restarted every 2 s.
etcd-b1 is dead. The control leaves etcd-a1 stopped.
"""
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster(members_per_site=3)
    peer_url = urlsplit(dict(cluster.list_voters())["etcd-a1"])
    time.sleep(5)
    cluster.stop_processes("etcd-a1", "etcd-b1")
    cluster.remove_marker("etcd-a1")
    with socket.create_server((peer_url.hostname, peer_url.port)), ThreadPoolExecutor() as executor:

        def replace_member():
            time.sleep(6)
            return cluster.run_command("member", "replace", "etcd-b1")

        start_time = time.monotonic()
        command = executor.submit(replace_member)
        while not command.done():
            if not is_control and not cluster.is_running("etcd-a1"):
                time.sleep(2)
                cluster.start_process("etcd-a1")
            time.sleep(0.1)
    result = command.result()
    print(*cluster.read_log_lines("etcd-a1")[-8:], f"duration={time.monotonic() - start_time - 6:.0f} s", sep="\n")
    return f"member replace exited with {result.returncode}: {result.stderr}" if result.returncode else None


if __name__ == "__main__":
    run_case(find_fault)
