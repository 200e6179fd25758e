#!/usr/bin/python3
"""An UPDATE or DELETE of one primary key changes a row that was inserted after the statement began.

Usage: one_key_write_changes_reinserted_row.py BINARY [control]. The control also names a second, absent key.
"""
from cases.sql.harness import Fault, encode_query, run_case, wait_until_blocked
from cases.support.script import check_setup


def check_reinserted_row(cluster, is_control):
    holder, waiter = cluster.open_connection(), cluster.open_connection()
    condition = "slot IN (1, 2)" if is_control else "slot = 1"
    differences = []
    for statement in (f"UPDATE holds SET amount = amount - 30 WHERE {condition}",
                      f"DELETE FROM holds WHERE {condition}"):
        holder.run_query("DROP TABLE IF EXISTS holds; CREATE TABLE holds (slot int PRIMARY KEY, payer text, "
                         "amount int); "
                         "INSERT INTO holds VALUES (1, 'first', 100)")
        holder.run_query("BEGIN; DELETE FROM holds WHERE slot = 1; INSERT INTO holds VALUES (1, 'second', 500)")
        waiter.send_messages(encode_query(statement))
        check_setup(wait_until_blocked(cluster, waiter), f"expected {statement} to wait for the row lock")
        holder.run_query("COMMIT")
        tags = waiter.read_result().tags
        if (rows := holder.run_query("SELECT * FROM holds").rows) != [("1", "second", "500")]:
            differences.append(f"{statement}: expected no changed row, got tags={tags} and rows={rows}")
    if differences:
        raise Fault("\n".join(differences))


run_case(check_reinserted_row)
