#!/usr/bin/python3
"""A session must not receive rows through a role membership whose GRANT is not durable, and is then lost.

The session caches its roles during a write that it rolls back. The control omits that write.
"""
# xfail: known issue
import os
import signal
import threading
import time

from cases.support.script import check_setup, print_log
from cases.support.sql_sessions import run_case, run_statement, start_cluster

PASSWORD = "password_of_the_case"
READ = "SELECT number FROM cards"
WRITE = "INSERT INTO events VALUES (%s)"
REPLY_TIMEOUT_SECONDS = 4


def start_statement(connection, text, results):
    thread = threading.Thread(target=lambda: results.append(run_statement(connection, text)), daemon=True)
    thread.start()
    return thread


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster:
        cluster.run_command("user", "create", "app", "--restricted", "--password-stdin", input_text=PASSWORD + "\n")
        administrator = cluster.open_connection()
        administrator.execute("""CREATE TABLE cards (number text PRIMARY KEY); INSERT INTO cards VALUES ('4111');
            CREATE TABLE events (id int PRIMARY KEY); CREATE ROLE auditor; GRANT SELECT ON cards TO auditor""")
        time.sleep(2.5)  # A user change takes effect within 2 s.
        administrator.execute("GRANT INSERT ON events TO app")
        app = cluster.open_connection(user="app", password=PASSWORD)
        app.execute(WRITE, [1], prepare=True)
        check_setup(run_statement(app, READ).startswith("42501"), "the user can read before the GRANT")

        nodes = cluster.list_names("storage")
        for pid in [cluster.get_pid(node) for node in nodes]:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(0.1)
        grant_results, read_results = [], []
        start_statement(administrator, "GRANT auditor TO app", grant_results)
        time.sleep(0.2)
        if not is_control:
            app.execute("BEGIN")
            app.execute(WRITE, [2], prepare=True)
            # Not through execute, which would deallocate the prepared statements.
            app.pgconn.exec_(b"ROLLBACK")
        start_statement(app, READ, read_results).join(REPLY_TIMEOUT_SECONDS)
        early_results = list(read_results)
        check_setup(not grant_results, f"expected the GRANT to wait, got {grant_results}")

        cluster.run_local("kill", "server-a1", *nodes)
        cluster.run_local("start", "server-a1", *nodes)
        later_result = run_statement(cluster.open_connection(timeout=40, user="app", password=PASSWORD), READ)
        print_log(f"early_results={early_results} later_result={later_result}")
        check_setup(str(later_result).startswith("42501"), f"expected the GRANT to be lost, got {later_result}")
    if early_results and isinstance(early_results[0], list):
        return f"expected no rows without a committed GRANT, got {early_results[0]}"
    return None


if __name__ == "__main__":
    run_case(find_fault)
