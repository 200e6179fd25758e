#!/usr/bin/python3
"""Two members whose rejoins keep failing take the join lock from each other, and `hexad member replace` times out.

Usage: NAME.py BINARY [control]. Their peer ports are in use. The control leaves the second member stopped.
"""
import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from subprocess import CompletedProcess
from urllib.parse import urlsplit

from harness import Cluster, check_result, run_case

NAMES = ["etcd-a1", "etcd-a2"]
# The command has then waited for less than 30 s when the lock changes its holder.
COMMAND_DELAY_SECONDS = 8


def replace_member(cluster: Cluster) -> CompletedProcess[str]:
    time.sleep(COMMAND_DELAY_SECONDS)
    return cluster.run_command("member", "replace", "etcd-b1")


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster(members_per_site=3)
    peer_urls = dict(cluster.list_voters())
    time.sleep(5)
    cluster.stop_processes(*NAMES)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        for name in NAMES:
            cluster.remove_marker(name)
            url = urlsplit(peer_urls[name])
            stack.enter_context(socket.create_server((url.hostname, url.port)))
        future = executor.submit(replace_member, cluster)
        while not future.done():
            for name in NAMES[:1] if is_control else NAMES:
                if not cluster.is_running(name):
                    cluster.start_process(name)
            time.sleep(2)
    result = future.result()
    if result.returncode != 0 and "is still changing" in result.stderr:
        return f"member replace fails with seven healthy members: {result.stderr.splitlines()[-1]}"
    check_result(result)
    return None


if __name__ == "__main__":
    run_case(find_fault)
