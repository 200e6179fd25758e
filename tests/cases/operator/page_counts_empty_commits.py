#!/usr/bin/python3
"""With etcd down and no client, the status page shows about 10 transactions per second (M3).

Expected: 0. The control leaves etcd running.
"""
import time

from harness import run_case
from status_page import open_status_page


def find_fault(cluster, is_control):
    cluster.create_cluster()
    if not is_control:
        cluster.kill_processes(*cluster.list_names("etcd"))
    with open_status_page(cluster, "controller-a1") as read_page:
        time.sleep(8)
        rate = read_page()["Transactions per second"]
    return None if rate == "0" else f"expected 0 transactions per second without a client, got {rate}"


if __name__ == "__main__":
    run_case(find_fault)
