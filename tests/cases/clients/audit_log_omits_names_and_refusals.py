#!/usr/bin/python3
"""The audit log omits an identifier that is written as U&"...", and the refusal of a signal.

The control quotes the same identifiers plainly, and causes a refusal on a table.
"""
import time

from cases.clients import harness

PASSWORD = "password_of_the_case"


def find_fault(binary, is_control):
    with harness.start_cluster(binary) as cluster:
        cluster.run_command("user", "create", "app", "--restricted", "--password-stdin", input_text=PASSWORD + "\n")
        time.sleep(2.5)  # A user change takes effect within 2 s.
        administrator = cluster.open_connection()
        administrator.execute("CREATE TABLE entries (id int); CREATE TABLE cards (id int)")
        prefix = "" if is_control else "U&"
        administrator.execute(f'GRANT ALL ON {prefix}"entries" TO {prefix}"app"')
        pid = administrator.execute("SELECT pg_backend_pid()").fetchone()[0]
        app = cluster.open_connection(user="app", password=PASSWORD)
        result = harness.run_statement(app, "SELECT * FROM cards"
                                       if is_control else f"SELECT pg_terminate_backend({pid})")
        if not str(result).startswith("42501"):
            raise harness.SetupError(f"expected 42501, got {result}")
        administrator.execute("CREATE TABLE last_change ()")
        if not harness.wait_until(lambda: "last_change" in cluster.read_log("server-a1"), timeout=10):
            raise harness.SetupError("expected the last audit line within 10 s")
        log = cluster.read_log("server-a1")
    faults = []
    detail = next(line for line in log.splitlines() if "GRANT ALL" in line).partition("detail=")[2]
    if "entries" not in detail or "app" not in detail:
        faults.append(f"expected the table and the grantee in the audit line, got {detail}")
    if "event=refusal" not in log:
        faults.append("expected a line with event=refusal for 42501, got none")
    return "; ".join(faults)


harness.run_case(find_fault)
