#!/usr/bin/python3
"""A backup store that has filled up never frees its expired objects, even after `retention` is lowered.

Usage: full_store_never_frees_expired_objects.py BINARY [control]     (needs root, for a tmpfs mount)
In the control the store keeps 2 MiB free.
"""
import contextlib
import os
import shutil
import subprocess
import time

from cases.backup.backup_support import (create_cluster, create_store_directory, get_backup_status, get_time,
                                         is_restorable, wait_for_backup)
from cases.support.script import CLONE_NEWNS, enter_private_namespaces, print_log, run_case, wait_until

CONTROL_AVAILABLE_BYTES = 2 << 20
TIMEOUT_SECONDS = 45


def fill_store(directory, available_bytes):
    """Leaves `available_bytes` free, as the growth of this backup or of another in the same store would."""
    with open(directory / "other_backup", "ab", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - CONTROL_AVAILABLE_BYTES)
        with contextlib.suppress(OSError):
            while shutil.disk_usage(directory).free > available_bytes:
                file.write(bytes(4096))


def check_store(directory, is_control):
    with create_cluster(["backup.retention=1h"], backup=f"file://{directory}/store", segments=1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body bytea)")
        connection.execute("INSERT INTO documents SELECT generate_series(1, 200), ''")
        wait_for_backup(cluster)
        for _ in range(40):
            with connection.transaction():
                connection.cursor().executemany("UPDATE documents SET body = %b WHERE id = %s",
                                                [(os.urandom(1900), row_id) for row_id in range(1, 201)])
        wait_for_backup(cluster)
        time.sleep(12)  # Makes those updates older than the new retention.
        fill_store(directory, CONTROL_AVAILABLE_BYTES if is_control else 0)
        print_log("size_bytes:", get_backup_status(cluster)["size_bytes"])
        cluster.run_local("down")
        cluster.run_local("up", "--set", "backup.retention=10s")
        start_time = get_time()
        wait_until(lambda: shutil.disk_usage(directory).free > 8 << 20, TIMEOUT_SECONDS, interval=1)
        status = get_backup_status(cluster)
        print_log({key: status[key] for key in ("size_bytes", "latest_time", "retention_seconds", "problem")})
        print_log([line for line in cluster.get_status_text().splitlines() if line.startswith("Backup")])
        if not is_restorable(cluster, start_time):
            return (f"expected freed space and a new restorable point within {TIMEOUT_SECONDS} s, "
                    f"got size_bytes={status['size_bytes']} and latest_time={status['latest_time']}")


def find_fault(is_control):
    enter_private_namespaces(CLONE_NEWNS)
    with create_store_directory() as directory:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True)
        try:
            return check_store(directory, is_control)
        finally:
            subprocess.run(["umount", "--lazy", directory], check=False)


run_case(find_fault)
