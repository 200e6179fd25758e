#!/usr/bin/python3
"""The status page shows a commit p99 of 0 ms while the writer refuses writes (M3).

Expected: the figure is not "0 ms". The control kills nothing, and commits every 50 ms.
"""
import time

from harness import run_case
from status_page import open_status_page


def find_fault(cluster, is_control):
    cluster.create_cluster()
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE ledger (id int)")
    with open_status_page(cluster, "controller-a1") as read_page:
        if not is_control:
            cluster.kill_processes("storage-b1", "storage-c1", "storage-c2")
        for _ in range(300):
            if is_control:
                connection.execute("INSERT INTO ledger VALUES (1)")
            time.sleep(0.05)
        page = read_page()
    print(page)
    if cluster.get_status()["is_writable"] != is_control:
        raise RuntimeError(f"expected is_writable to be {is_control}")
    return "the page shows a p99 of 0 ms, and no commit completes" if page["Log commit p99"] == "0 ms" else None


if __name__ == "__main__":
    run_case(find_fault)
