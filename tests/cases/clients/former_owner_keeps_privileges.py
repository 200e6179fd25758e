#!/usr/bin/python3
"""A former owner keeps the privileges that it was granted before it became the owner.

PostgreSQL merges that grant into the owner's entry, which moves to the next owner. The control grants nothing.
"""
import time

from cases.clients import harness

PASSWORD = "password_of_the_case"


def find_fault(binary, is_control):
    with harness.start_cluster(binary) as cluster:
        cluster.run_command("user", "create", "app", "--restricted", "--password-stdin", input_text=PASSWORD + "\n")
        time.sleep(2.5)  # A user change takes effect within 2 s.
        administrator = cluster.open_connection()
        administrator.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES "
                              "(1, 10)")
        if not is_control:
            administrator.execute("GRANT SELECT, UPDATE ON accounts TO app")
        administrator.execute("ALTER TABLE accounts OWNER TO app")
        administrator.execute("CREATE ROLE ledger; ALTER TABLE accounts OWNER TO ledger")
        app = cluster.open_connection(user="app", password=PASSWORD)
        result = harness.run_statement(app, "UPDATE accounts SET balance = 1000 WHERE id = 1")
    return None if result.startswith("42501") else f"expected 42501, got {result}"


harness.run_case(find_fault)
