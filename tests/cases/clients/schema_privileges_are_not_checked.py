#!/usr/bin/python3
"""A restricted owner without CREATE on a schema takes any name in it, and so hides another schema's table.

The control tries to take the name with CREATE TABLE instead of RENAME.
"""
import time

from cases.clients import harness

PASSWORD = "password_of_the_case"


def find_fault(binary, is_control):
    with harness.start_cluster(binary) as cluster:
        cluster.run_command("user", "create", "app", "--restricted", "--password-stdin", input_text=PASSWORD + "\n")
        time.sleep(2.5)  # A user change takes effect within 2 s.
        administrator = cluster.open_connection()
        administrator.execute("""CREATE SCHEMA ledger; CREATE TABLE ledger.cards (number text);
                                 CREATE TABLE scratch (number text); ALTER TABLE scratch OWNER TO app;
                                 SET search_path = public, ledger""")
        app = cluster.open_connection(user="app", password=PASSWORD)
        result = harness.run_statement(app, "CREATE TABLE cards (number text)"
                                       if is_control else "ALTER TABLE scratch RENAME TO cards")
        administrator.execute("INSERT INTO cards VALUES ('4111')")
        rows = harness.run_statement(app, "SELECT * FROM cards")
    return None if result.startswith("42501") else f"expected 42501, got {result}; the restricted user then read {rows}"


harness.run_case(find_fault)
