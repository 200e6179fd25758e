#!/usr/bin/python3
"""After a ROLLBACK, a foreign key check reads a table as empty while the commit of its rewrite awaits a quorum.

Usage: foreign_key_check_misses_undurable_rewrite.py BINARY [control]. The control omits the rolled-back transaction.
"""
# xfail: known issue
import os
import signal
import threading
import time

from cases.sql.harness import Cluster, Fault, encode_query, run_case

# Below the 1.5 s after which writes are refused.
STALL_SECONDS = 0.9


def stall_storage(cluster):
    """Pauses three of the six storage nodes for STALL_SECONDS."""
    pids = [cluster.get_pid(name) for name in cluster.list_names("storage")[:3]] if isinstance(cluster, Cluster) else []
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    threading.Timer(STALL_SECONDS, lambda: [os.kill(pid, signal.SIGCONT) for pid in pids]).start()


def check_orphans(cluster, is_control):
    migrator, closer = cluster.open_connection(), cluster.open_connection()
    migrator.run_query("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);"
                       "CREATE TABLE entries (id int PRIMARY KEY, account_id int REFERENCES accounts, amount int);"
                       "INSERT INTO entries VALUES (1, 2, 500)")
    migrator.run_query("BEGIN; ALTER TABLE entries ALTER amount TYPE numeric")
    stall_storage(cluster)
    migrator.send_messages(encode_query("COMMIT"))
    time.sleep(0.1)
    if not is_control:
        for statement in ("BEGIN", "DELETE FROM accounts WHERE id = 1", "ROLLBACK"):
            closer.run_query(statement)
    sqlstate = closer.run_query("DELETE FROM accounts WHERE id = 2", check=False).sqlstate
    migrator.read_result()
    orphans = migrator.run_query("SELECT * FROM entries WHERE account_id NOT IN (SELECT id FROM accounts)").rows
    if orphans:
        raise Fault("sqlstate=23503", f"sqlstate={sqlstate}, and committed entries without an account: {orphans}")


run_case(check_orphans)
