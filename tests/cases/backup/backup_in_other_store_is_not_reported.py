#!/usr/bin/python3
"""No command reports a problem while the only archiver writes to a local directory instead of the store.

Usage: backup_in_other_store_is_not_reported.py BINARY [control]     (needs root, for a mount namespace)
In the control, site c has the store's mount.
"""
import subprocess

from cases.backup.backup_support import (create_cluster, create_store_directory, get_backup_status, get_time,
                                         is_restorable, wait_for_backup)
from cases.support.script import run_case, wait_until

# Two collection periods are 10 s. With the default retention they are ten minutes.
RETENTION = "40s"
TIMEOUT_SECONDS = 120
REPORT = "archives to another store"
NAMES = ["controller-c", "storage-c1", "storage-c2"]


def find_fault(is_control):
    with create_store_directory() as directory:
        with create_cluster([f"backup.retention={RETENTION}"], backup=f"file://{directory}/store") as cluster:
            connection = cluster.open_connection()
            connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
            wait_for_backup(cluster)
            cluster.run_local("stop", "controller", *NAMES)
            script = 'mount -t tmpfs -o size=256m tmpfs "$1" && shift && exec "$@"'
            prefix = [] if is_control else ["unshare", "--mount", "sh", "-c", script, "sh", directory / "store"]
            subprocess.run([*prefix, cluster.binary, "local", "start", *NAMES, "--dir", cluster.directory], check=True)
            connection.execute("INSERT INTO payments VALUES (1)")
            commit_time = get_time()
            wait_until(lambda: is_restorable(cluster, commit_time) or REPORT in get_backup_status(cluster)["problem"],
                       TIMEOUT_SECONDS, 1)
            problem = get_backup_status(cluster)["problem"]
            verification = cluster.run_command("backup", "verify", check=False)
    if (REPORT in problem, REPORT in verification.stderr, verification.returncode != 0) != (not is_control,) * 3:
        return (f"expected {'no' if is_control else 'a'} report of {REPORT!r} from both commands, "
                f"got problem={problem!r} and {verification}")


run_case(find_fault)
