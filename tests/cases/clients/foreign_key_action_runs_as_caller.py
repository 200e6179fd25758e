#!/usr/bin/python3
"""A foreign key's action evaluates the referencing table's checks with the privileges of the deleting user.

A restricted user with REFERENCES thereby resets a sequence on which it has no privilege. PostgreSQL runs the action as
the referencing table's owner. The control deletes an account that has no referencing row.
"""
import time

from cases.clients import harness

PASSWORD = "password_of_the_case"
LAST_INVOICE_NUMBER = 5000


def find_fault(binary, is_control):
    with harness.start_cluster(binary) as cluster:
        cluster.run_command("user", "create", "app", "--restricted", "--password-stdin", input_text=PASSWORD + "\n")
        time.sleep(2.5)  # A user change takes effect within 2 s.
        administrator = cluster.open_connection()
        administrator.execute(f"""
            CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);
            CREATE SEQUENCE invoice_number; SELECT setval('invoice_number', {LAST_INVOICE_NUMBER});
            CREATE SCHEMA app AUTHORIZATION app; GRANT REFERENCES ON accounts TO app""")
        app = cluster.open_connection(user="app", password=PASSWORD)
        if not str(harness.run_statement(app, "SELECT setval('public.invoice_number', 1)")).startswith("42501"):
            raise harness.SetupError("expected 42501 for the restricted user's own setval")
        app.execute("""CREATE TABLE app.notes (account int REFERENCES accounts ON DELETE SET NULL,
                           CHECK (account IS NOT NULL OR setval('public.invoice_number', 1) > 0))""")
        app.execute("INSERT INTO app.notes VALUES (1)")
        result = harness.run_statement(administrator, f"DELETE FROM accounts WHERE id = {2 if is_control else 1}")
        number = administrator.execute("SELECT nextval('invoice_number')").fetchone()[0]
    if number <= LAST_INVOICE_NUMBER:
        return f"expected nextval above {LAST_INVOICE_NUMBER}, got {number} after {result!r}"


harness.run_case(find_fault)
