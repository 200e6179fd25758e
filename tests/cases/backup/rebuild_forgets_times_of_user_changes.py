#!/usr/bin/python3
"""A restore has the users of another time, if they changed just before the loss of etcd or just after its rebuild.

Usage: rebuild_forgets_times_of_user_changes.py BINARY [control]. The control keeps etcd's data.
"""
import time

from backup_support import create_cluster, create_restored_cluster, create_store_directory, wait_for_backup
from cases.support.script import run_case


def insert_rows(connection, row_ids):
    """Takes longer than the precision of a change's position, which is a quarter of a second."""
    for row_id in row_ids:
        time.sleep(0.1)
        connection.execute("INSERT INTO orders VALUES (%s)", [row_id])


def list_restored_users(source, url, lsn):
    with create_restored_cluster(source, url, to_lsn=lsn) as restored:
        names = {line.split()[0] for line in restored.run_command("user", "list").stdout.splitlines()}
    return sorted(names & {"earlier_user", "later_user"})


def find_fault(is_control):
    with create_store_directory() as directory:
        url = f"file://{directory}/store"
        with create_cluster(backup=url, replicas=0) as source:
            connection = source.open_connection()
            connection.execute("CREATE TABLE orders (id int PRIMARY KEY)")
            for _ in range(2):
                wait_for_backup(source)
            source.run_local("pause", "controller")
            insert_rows(connection, [0])
            lsns = [connection.execute("SELECT hexad_last_commit_lsn()").fetchone()[0]]
            insert_rows(connection, range(1, 30))
            source.run_command("user", "create", "earlier_user")
            insert_rows(connection, [30])
            lsns.append(connection.execute("SELECT hexad_last_commit_lsn()").fetchone()[0])
            insert_rows(connection, range(31, 60))

            if not is_control:
                source.run_local("wipe", "etcd")
            source.run_local("resume", "controller")
            wait_for_backup(source)
            source.run_local("pause", "controller")
            source.run_local("kill", "server")
            if not is_control:
                source.run_command("metadata", "rebuild")
            source.run_command("user", "create", "later_user", check=False)
            source.run_local("resume", "controller")
            source.run_local("start", "all")
            insert_rows(source.open_connection(timeout=60), [60])
            wait_for_backup(source)
            source.run_local("down")
            users = [list_restored_users(source, url, lsn) for lsn in lsns]
    if users != [[], ["earlier_user"]]:
        return f"expected no added user before the first change, and earlier_user after it, got {users}"


run_case(find_fault)
