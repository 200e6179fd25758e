#!/usr/bin/python3
"""`hexad node add` adds a node, which is never started.

Expected: the banner is not green, as `hexad status --wait` fails. The control starts the node.
"""
# xfail: known issue
import time

from harness import run_case, wait_until
from status_page import open_status_page

NODE = "storage-a3"


def find_fault(cluster, is_control):
    cluster.create_cluster()
    cluster.check_command("node", "add", NODE, "--site", "a", "--host", cluster.allocate_host())
    if is_control:
        cluster.deploy_processes(NODE)
    with open_status_page(cluster, "controller-a1") as read_page:
        time.sleep(5)
        if cluster.is_healthy(60 if is_control else 5) or not wait_until(lambda: read_page()["style"] == "good", 90):
            return None
        return f"`status --wait` fails, but the banner is green, with {read_page()['Storage nodes up']} nodes up"


if __name__ == "__main__":
    run_case(find_fault)
