#!/usr/bin/python3
"""The status page is green with all replicas, four of nine etcd members and two of three controllers dead (M3).

Expected: the style of the banner is not "good". The control kills nothing, and expects "good".
"""
import time

from harness import run_case
from status_page import open_status_page


def find_fault(cluster, is_control):
    cluster.create_cluster(members_per_site=3)
    if not is_control:
        cluster.kill_processes("server-b1", "server-c1", "controller-b1", "controller-c1", "etcd-b1",
                               *cluster.list_names("etcd-c"))
    with open_status_page(cluster, "controller-a1") as read_page:
        time.sleep(10)
        page = read_page()
    print(page)
    if (page["style"] == "good") == is_control:
        return None
    return f"the banner has the style {page['style']!r} and the text {page['summary']!r}"


if __name__ == "__main__":
    run_case(find_fault)
