#!/usr/bin/python3
"""After SET ROLE, an unrestricted user's session still reads and terminates the sessions of other users.

The control logs in as a restricted user instead of setting a role.
"""
# xfail: known issue
import time

from cases.clients import harness

PASSWORD = "password_of_the_case"


def find_fault(binary, is_control):
    with harness.start_cluster(binary) as cluster:
        for user in ("payments", "analyst"):
            cluster.run_command("user", "create", user, "--restricted", "--password-stdin", input_text=PASSWORD + "\n")
        time.sleep(2.5)  # A user change takes effect within 2 s.
        payments = cluster.open_connection(user="payments", password=PASSWORD)
        pid = payments.execute("SELECT pg_backend_pid(), 'card 4111111111111111'").fetchone()[0]
        if is_control:
            analyst = cluster.open_connection(user="analyst", password=PASSWORD)
        else:
            analyst = cluster.open_connection()
            analyst.execute("SET ROLE analyst")
        query = analyst.execute(f"SELECT query FROM pg_stat_activity WHERE pid = {pid}").fetchone()[0]
        result = harness.run_statement(analyst, f"SELECT pg_terminate_backend({pid})")
    if "4111" in query or not str(result).startswith("42501"):
        return f"expected <insufficient privilege> and 42501, got {query!r} and {result}"
    return None


harness.run_case(find_fault)
