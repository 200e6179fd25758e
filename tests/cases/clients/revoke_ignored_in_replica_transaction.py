#!/usr/bin/python3
"""A REPEATABLE READ transaction on a replica starts to read a table after its privilege was revoked.

The control uses READ COMMITTED.
"""
# xfail: known issue
import time

import psycopg

from cases.clients import harness

PASSWORD = "password_of_the_case"
REPLICA = "server-b1"


def find_fault(binary, is_control):
    with harness.start_cluster(binary, replica_count=1) as cluster:
        cluster.run_command("user", "create", "app", "--restricted", "--password-stdin", input_text=PASSWORD + "\n")
        time.sleep(2.5)  # A user change takes effect within 2 s.
        administrator = cluster.open_connection()
        replica_dsn = cluster.format_dsn("--server", REPLICA)
        monitor = psycopg.connect(replica_dsn, autocommit=True)

        def run_replicated_statement(statement):
            administrator.execute(statement)
            lsn = administrator.execute("SELECT hexad_last_commit_lsn()").fetchone()[0]
            monitor.execute(f"SELECT hexad_wait_for_lsn({lsn})")

        run_replicated_statement("""CREATE TABLE cards (number text); INSERT INTO cards VALUES ('4111');
                                    CREATE TABLE rates (rate int); GRANT SELECT ON cards, rates TO app""")
        app = psycopg.connect(replica_dsn, user="app", password=PASSWORD, autocommit=True)
        app.execute(f"BEGIN ISOLATION LEVEL {'READ COMMITTED' if is_control else 'REPEATABLE READ'}")
        app.execute("SELECT * FROM rates")
        run_replicated_statement("REVOKE SELECT ON cards FROM app")
        result = harness.run_statement(app, "SELECT * FROM cards")
    return None if str(result).startswith("42501") else f"expected 42501, got {result}"


harness.run_case(find_fault)
