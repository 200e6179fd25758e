"""A refused `hexad metadata rebuild` leaves an empty etcd, from which the running writer reads that it has no users."""
import time

import psycopg

from backup_support import create_cluster
from cases.support.script import check_setup, print_log, run_case


def find_fault(is_control):
    with create_cluster() as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE items (id int PRIMARY KEY)")
        cluster.run_local("wipe", "etcd", "storage-c1")
        if not is_control:
            result = cluster.run_command("metadata", "rebuild", "--timeout", 15, check=False)
            print_log(result.stderr.splitlines()[-1])
            check_setup("do not answer: storage-c1" in result.stderr, "expected the rebuild to await storage-c1")
        time.sleep(5)
        failures = []
        try:
            connection.execute("INSERT INTO items VALUES (1)")
        except psycopg.Error as error:
            failures.append(f"open session: {error.sqlstate} {error}")
        if (outcome := cluster.try_statement("INSERT INTO items VALUES (2)")) != "INSERT 0 1":
            failures.append(f"new session: {outcome}")
    if failures:
        return f"expected the running writer to continue, got {failures}"


run_case(find_fault)
