#!/usr/bin/python3
"""With etcd and the storage nodes of two sites down, the status page has only an amber "Unknown" (M3).

Expected: the red banner (style "bad"), because no server accepts writes. The control leaves etcd running.
"""
import time

from harness import run_case
from status_page import open_status_page


def find_fault(cluster, is_control):
    cluster.create_cluster()
    cluster.kill_processes(*cluster.list_names("storage-b"), *cluster.list_names("storage-c"),
                           *([] if is_control else cluster.list_names("etcd")))
    with open_status_page(cluster, "controller-a1") as read_page:
        time.sleep(12)
        page = read_page()
    print(page)
    if cluster.get_status()["is_writable"]:
        raise RuntimeError("expected writes to be refused")
    if page["style"] == "bad":
        return None
    return f"writes are refused, and the banner has the style {page['style']!r} and the text {page['summary']!r}"


if __name__ == "__main__":
    run_case(find_fault)
