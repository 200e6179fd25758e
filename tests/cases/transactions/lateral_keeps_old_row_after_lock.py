#!/usr/bin/python3
"""After FOR UPDATE has waited, a LATERAL subquery keeps the values that it computed from the row's old version.

Usage: lateral_keeps_old_row_after_lock.py BINARY [control]. The control has the expression in WHERE instead.
"""
# xfail: known issue
from cases.sql.harness import Fault, encode_query, run_case, wait_until_blocked
from cases.support.script import check_setup


def check_balance(cluster, is_control):
    first, second = cluster.open_connection(), cluster.open_connection()
    first.run_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int, held int);"
                    "INSERT INTO accounts VALUES (1, 100, 0)")
    source = ("accounts a WHERE balance - held >= 100" if is_control else
              "accounts a, LATERAL (SELECT balance - held AS available) funds WHERE available >= 100")
    withdrawal = (f"WITH funded AS (SELECT a.id FROM {source} FOR UPDATE OF a) "
                  "UPDATE accounts SET balance = balance - 100 FROM funded WHERE accounts.id = funded.id")
    first.run_query(f"BEGIN; {withdrawal}")
    second.send_messages(encode_query(withdrawal))
    check_setup(wait_until_blocked(cluster, second), "expected the second withdrawal to wait")
    first.run_query("COMMIT")
    outcome = (second.read_result().tags, first.get_value("SELECT balance FROM accounts"))
    if outcome != (["UPDATE 0"], "0"):
        raise Fault("UPDATE 0 and balance=0", f"(tags, balance)={outcome}")


run_case(check_balance)
