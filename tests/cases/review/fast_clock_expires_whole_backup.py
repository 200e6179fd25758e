#!/usr/bin/python3
"""A site whose clock is ahead by more than `retention` for a few seconds expires every earlier point of the backup.

Usage: fast_clock_expires_whole_backup.py BINARY [control]. The control has no clock offset. Needs libfaketime.
"""
from cases.backup.backup_support import (create_cluster, create_store_directory, get_backup_status, query_restore,
                                         start_with_clock_offset, wait_for_backup)
from cases.support.script import print_log, require_condition, run_case

ROW_COUNT = 3
SKEWED_PROCESSES = ["server-b1", "controller-b"]
OTHER_CONTROLLERS = ["controller-a", "controller-c"]


def wait_for_archived_log(cluster):
    lsn = cluster.get_status()["durable_lsn"]
    require_condition(f"a backup beyond LSN {lsn}", lambda: (get_backup_status(cluster)["latest_lsn"] or 0) > lsn + 2)


def find_fault(is_control):
    with create_store_directory() as directory:
        url = f"file://{directory}/store"
        with create_cluster(backup=url) as source:
            connection = source.open_connection()
            connection.execute("CREATE TABLE orders (id int PRIMARY KEY)")
            connection.execute(f"INSERT INTO orders SELECT generate_series(1, {ROW_COUNT})")
            wait_for_backup(source)
            target_lsn = get_backup_status(source)["latest_lsn"]
            for name in SKEWED_PROCESSES:
                source.run_local("stop", name)
                start_with_clock_offset(source, name, "+0d" if is_control else "+8d")
            require_condition("a healthy cluster", lambda: source.is_healthy(5))
            # Site b takes the roles of the active archiver and the writer.
            for name in OTHER_CONTROLLERS:
                source.run_local("stop", name)
            require_condition("an active controller", lambda: source.get_status().get("durable_lsn"))
            source.run_command("switchover", "--to", "server-b1")
            wait_for_archived_log(source)
            for name in OTHER_CONTROLLERS:
                source.run_local("start", name)
            for name in SKEWED_PROCESSES:
                source.run_local("stop", name)
                source.run_local("start", name)
            require_condition("a healthy cluster with correct clocks", lambda: source.is_healthy(5))
            wait_for_archived_log(source)
            status = get_backup_status(source)
            print_log("backup status:", status["ranges"], "problem:", repr(status["problem"]))
            source.run_local("down")
            result = query_restore(source, url, "SELECT count(*) FROM orders", to_lsn=target_lsn)
    if result != ROW_COUNT:
        return f"expected row_count={ROW_COUNT} at target_lsn={target_lsn}, which is under 2 minutes old, got {result}"


run_case(find_fault)
