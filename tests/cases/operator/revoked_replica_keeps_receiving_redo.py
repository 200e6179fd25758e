#!/usr/bin/python3
"""A replica whose certificate is revoked keeps its open redo stream, and serves later commits (M1, open streams).

Expected: a row that is committed 7 s after `certificates revoke` never reaches it. The control also restarts the other
servers, which closes the stream.
"""
import time

import psycopg

from harness import run_case, wait_until


def find_fault(cluster, is_control):
    cluster.create_cluster()
    with cluster.open_connection() as writer:
        writer.execute("CREATE TABLE ledger (id int PRIMARY KEY)")
        writer.execute("INSERT INTO ledger VALUES (1)")
    time.sleep(1)
    replica = psycopg.connect(cluster.check_command("dsn", "--server", "server-c1").strip(), autocommit=True)
    replica.execute("SET statement_timeout = 2000")
    replica.execute("SELECT count(*) FROM ledger")

    def has_new_row():
        try:
            return replica.execute("SELECT count(*) FROM ledger").fetchone()[0] == 2
        except psycopg.Error:
            return False

    cluster.check_command("certificates", "revoke", "server-c1")
    time.sleep(7)
    if is_control:
        cluster.kill_processes("server-a1", "server-b1")
        cluster.start_process("server-a1")
        cluster.start_process("server-b1")
        wait_until(lambda: cluster.get_status()["is_writable"], 30)
    cluster.open_connection().execute("INSERT INTO ledger VALUES (2)")
    if wait_until(has_new_row, 5):
        return "server-c1 received a row that was committed 7 s after the revocation of its certificate"
    return None


if __name__ == "__main__":
    run_case(find_fault)
