#!/usr/bin/python3
"""Right after a switchover, `status --wait` exits with status 0 although site c is far behind (M7).

Site c misses 60 MB, and catches up at 1 MiB/s under load. Expected: exit status 1. The control omits the switchover.
"""
import contextlib
import threading
import time

import psycopg

from harness import insert_rows, run_case, wait_until

STORAGE_SETTINGS = 'repair_rate_under_load = "1MiB"\nretained_wal_size = "0B"\nmax_redo_age = "1s"'


def commit_until_stopped(cluster, stop_event):
    while not stop_event.is_set():
        with contextlib.suppress(psycopg.Error), cluster.open_connection() as connection:
            while not stop_event.wait(0.01):
                connection.execute("UPDATE ledger SET payload = %s WHERE id = 0", [str(time.time())])


def list_scls(status, site):
    """Returns the lowest SCL of each segment's full copies in `site`."""
    return [min(copy["scl"] for copy in segment["copies"] if copy["site"] == site and not copy["log_only"])
            for segment in status["segments"]]


def find_fault(cluster, is_control):
    cluster.create_cluster(storage_settings=STORAGE_SETTINGS)
    cluster.stop_processes(*cluster.list_names("storage-c"))
    insert_rows(cluster.open_connection(), 0, 60_000)
    stop_event = threading.Event()
    threading.Thread(target=commit_until_stopped, args=(cluster, stop_event), daemon=True).start()
    time.sleep(5)
    required_scls = list_scls(cluster.get_status(), "a")
    for name in cluster.list_names("storage-c"):
        cluster.start_process(name)
    if not wait_until(lambda: cluster.get_status()["lagging_copy_count"] > 0, 15):
        raise RuntimeError("expected lagging copies in site c")
    try:
        for server in ["server-b1", "server-a1", "server-b1"]:
            if not is_control:
                cluster.check_command("switchover", "--to", server)
            is_healthy = cluster.is_healthy(2)
            time.sleep(1)
            scls = list_scls(cluster.get_status(), "c")
            lagging_count = sum(scl < required_scl for scl, required_scl in zip(scls, required_scls))
            print(f"healthy: {is_healthy}; segments that lag in site c 1 s later: {lagging_count}")
            if is_healthy and lagging_count > 0:
                return f"`status --wait` passed while {lagging_count} segments lacked the old commits in site c"
        return None
    finally:
        stop_event.set()


if __name__ == "__main__":
    run_case(find_fault)
