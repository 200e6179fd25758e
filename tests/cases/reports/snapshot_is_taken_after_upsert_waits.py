#!/usr/bin/python3
"""A READ COMMITTED statement takes its snapshot only after its INSERT ... ON CONFLICT has waited for a lock.

Usage: snapshot_is_taken_after_upsert_waits.py BINARY [control]. In the control, the inserted value has a subquery,
which takes the snapshot before the wait.
"""
from cases.sql.harness import Fault, encode_query, run_case, wait_until_blocked
from cases.support.script import check_setup

SETUP = """DROP TABLE IF EXISTS accounts, pending; CREATE TABLE accounts (id int PRIMARY KEY, total int);
           CREATE TABLE pending (amount int); INSERT INTO accounts VALUES (1, 0); INSERT INTO pending VALUES (5)"""


def check_snapshot(cluster, is_control):
    holder, waiter, remover = (cluster.open_connection() for _ in range(3))
    zero = "(SELECT count(*) - count(*) FROM pending)" if is_control else "0"
    differences = []

    def start_waiting(statement):
        waiter.send_messages(encode_query(statement))
        check_setup(wait_until_blocked(cluster, waiter), f"expected {statement} to wait")

    holder.run_query(SETUP)
    holder.run_query("BEGIN; UPDATE accounts SET total = 1; INSERT INTO pending VALUES (50)")
    start_waiting(f"INSERT INTO accounts VALUES (1, {zero}) "
                  "ON CONFLICT (id) DO UPDATE SET total = (SELECT sum(amount) FROM pending) RETURNING total")
    holder.run_query("COMMIT")
    if (rows := waiter.read_result().rows) != [("5",)]:
        differences.append(f"DO UPDATE: expected total=5, got {rows}")

    # Account 1 conflicts before the wait, and is deleted during it. No single snapshot explains its absence.
    holder.run_query(SETUP)
    holder.run_query("BEGIN; INSERT INTO accounts VALUES (2, 0)")
    start_waiting(f"WITH created AS (INSERT INTO accounts VALUES (1, {zero}), (2, 0) ON CONFLICT DO NOTHING "
                  "RETURNING id) "
                  "SELECT id FROM created UNION ALL SELECT id FROM accounts WHERE id IN (1, 2)")
    remover.run_query("DELETE FROM accounts WHERE id = 1")
    holder.run_query("ROLLBACK")
    if (rows := sorted(waiter.read_result().rows)) != [("1",), ("2",)]:
        differences.append(f"get or create: expected ids 1 and 2, got {rows}")
    if differences:
        raise Fault("\n".join(differences))


run_case(check_snapshot)
