#!/usr/bin/python3
"""A REPEATABLE READ transaction on a deposed writer must not read a table after its successor's REVOKE.

The statement waits in the socket of the paused writer. The control uses READ COMMITTED.
"""
import time

import psycopg

from cases.support.script import print_log, require_condition
from cases.support.sql_sessions import run_case, start_cluster

PASSWORD = "password_of_the_case"
READ = "SELECT number FROM cards"


def find_fault(binary, is_control):
    with start_cluster(binary, replica_count=1) as cluster:
        cluster.run_command("user", "create", "app", "--restricted", "--password-stdin", input_text=PASSWORD + "\n")
        time.sleep(2.5)  # A user change takes effect within 2 s.
        cluster.open_connection().execute("""CREATE TABLE cards (number text); INSERT INTO cards VALUES ('4111');
                                             GRANT SELECT ON cards TO app""")
        app = cluster.open_connection(user="app", password=PASSWORD)
        app.execute(f"BEGIN ISOLATION LEVEL {'READ COMMITTED' if is_control else 'REPEATABLE READ'}")
        app.execute(READ)
        cluster.run_local("pause", "server-a1")
        require_condition("a REVOKE on the successor", lambda: cluster.try_statement(
            "REVOKE SELECT ON cards FROM app", server="server-b1") == "REVOKE")
        app.pgconn.send_query(READ.encode())
        app.pgconn.flush()
        cluster.run_local("resume", "server-a1")
        result = app.pgconn.get_result()
        print_log(f"row_count={result.ntuples} error={result.error_message}")
    return "expected an error, got rows" if result.status == psycopg.pq.ExecStatus.TUPLES_OK else None


if __name__ == "__main__":
    run_case(find_fault)
