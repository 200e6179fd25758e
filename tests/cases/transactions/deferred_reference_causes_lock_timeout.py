#!/usr/bin/python3
"""After a deferred INSERT with a foreign key, a wait for a table lock fails with 55P03, without any lock_timeout.

Usage: deferred_reference_causes_lock_timeout.py BINARY [control]. The control leaves hexad.defer_locks off.
"""
# xfail: known issue
import time

from cases.sql.harness import Fault, encode_query, run_case


def check_wait(cluster, is_control):
    migrator, payer = cluster.open_connection(), cluster.open_connection()
    migrator.run_query("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);"
                       "CREATE TABLE entries (id int PRIMARY KEY, account_id int REFERENCES accounts);"
                       "CREATE TABLE events (id int PRIMARY KEY)")
    migrator.run_query("BEGIN; ALTER TABLE events ADD COLUMN note text")
    payer.run_query(f"SET hexad.defer_locks = {'off' if is_control else 'on'}")
    payer.run_query("BEGIN; INSERT INTO entries VALUES (1, 1)")
    payer.send_messages(encode_query("INSERT INTO events VALUES (1)"))
    time.sleep(0.5)
    migrator.run_query("COMMIT")
    if sqlstate := payer.read_result(check=False).sqlstate:
        raise Fault("the INSERT to wait and succeed", f"sqlstate={sqlstate}")


run_case(check_wait)
