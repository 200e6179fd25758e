#!/usr/bin/python3
"""A host without the store's mount, which runs a controller and storage nodes, stops the archivers that have the store.

Usage: site_without_store_stops_all_archivers.py BINARY [control]     (needs root, for a mount namespace)
In the control only the controller lacks the mount, as in one_empty_store_stops_all_archivers.
"""
import subprocess
import time

from cases.backup.backup_support import (create_cluster, create_store_directory, get_backup_status, get_time,
                                         is_restorable, wait_for_backup)
from cases.support.script import print_log, run_case, wait_until

# Two collection periods are 10 s. With the default retention they are ten minutes.
RETENTION = "40s"
OUTAGE_SECONDS = 30
TIMEOUT_SECONDS = 60


def start_without_mount(cluster, names, store_directory):
    script = 'mount -t tmpfs -o size=256m tmpfs "$1" && shift && exec "$@"'
    subprocess.run(["unshare", "--mount", "sh", "-c", script, "sh", store_directory, cluster.binary, "local", "start",
                    *names, "--dir", cluster.directory], check=True)


def find_fault(is_control):
    names = ["controller-c"] + ([] if is_control else ["storage-c1", "storage-c2"])
    with create_store_directory() as directory:
        with create_cluster([f"backup.retention={RETENTION}"], backup=f"file://{directory}/store") as cluster:
            cluster.open_connection().execute("CREATE TABLE payments (id int PRIMARY KEY)")
            wait_for_backup(cluster)
            cluster.run_local("stop", "controller", *names)
            start_without_mount(cluster, names, directory / "store")
            time.sleep(OUTAGE_SECONDS)
            print_log([line for line in cluster.get_status_text().splitlines() if line.startswith("Backup")])
            cluster.run_local("start", "controller-a", "controller-b")
            cluster.open_connection(timeout=60).execute("INSERT INTO payments VALUES (1)")
            commit_time = get_time()
            is_archived = wait_until(lambda: is_restorable(cluster, commit_time), TIMEOUT_SECONDS, 1)
            status = get_backup_status(cluster)
            print_log([line for line in cluster.get_status_text().splitlines() if line.startswith("Backup")])
            for name in ("controller-a", "controller-c"):
                print_log(name, [line for line in cluster.read_log(name).splitlines() if "backup" in line][-5:])
    if not is_archived:
        return (f"expected the store to have the commit of {commit_time} within {TIMEOUT_SECONDS} s, "
                f"got latest_time={status['latest_time']} and problem={status['problem']!r}")


run_case(find_fault)
