#!/usr/bin/python3
"""A query string commits its first part, and then fails with 0A000 in current_setting() of an unsupported setting.

Usage: current_setting_after_commit_runs_half.py BINARY [control]. The control uses SHOW, which is refused first.
"""
from harness import Fault, run_case


def check_query_string(cluster, is_control):
    connection = cluster.open_connection()
    connection.run_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 9)")
    command = "SHOW work_mem" if is_control else "SELECT current_setting('work_mem')"
    result = connection.run_query(f"BEGIN; UPDATE accounts SET balance = 0; COMMIT; {command}", check=False)
    balance = connection.get_value("SELECT balance FROM accounts")
    if result.sqlstate and balance != "9":
        raise Fault("no error, or balance=9", f"SQLSTATE {result.sqlstate} and balance={balance}")


run_case(check_query_string)
