#!/usr/bin/python3
"""A query string with an unsupported schema change after COMMIT commits its first part before it fails with 0A000.

Usage: unsupported_command_after_commit_runs_half.py BINARY [control].
The control uses CREATE MATERIALIZED VIEW, which is refused first.
"""
from harness import Fault, run_case

COMMANDS = [
    "ALTER TABLE accounts ADD COLUMN note xml",
    "CREATE TABLE documents (id int PRIMARY KEY, body xml)",
    "CREATE TABLE entries (id int, EXCLUDE (id WITH =))",
    "CREATE INDEX ON accounts USING hash (balance)",
]
CONTROL_COMMANDS = ["CREATE MATERIALIZED VIEW balances AS SELECT balance FROM accounts"]


def check_query_strings(cluster, is_control):
    connection = cluster.open_connection()
    connection.run_query(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)"
    )
    failures = []
    for command in CONTROL_COMMANDS if is_control else COMMANDS:
        connection.run_query("UPDATE accounts SET balance = 100")
        result = connection.run_query(
            f"BEGIN; UPDATE accounts SET balance = balance - 10; COMMIT; {command}", check=False
        )
        balance = connection.get_value("SELECT balance FROM accounts")
        print(f"{command}: sqlstate={result.sqlstate} balance={balance}")
        if result.sqlstate and balance != "100":
            failures.append(f"{result.sqlstate} and balance={balance} for {command!r}")
    if failures:
        raise Fault("0A000 and balance=100", "; ".join(failures))


run_case(check_query_strings)
