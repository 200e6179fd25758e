#!/usr/bin/python3
"""A writer whose certificate is revoked stays the writer, and the storage nodes keep accepting its commits (M1).

Expected: an INSERT on server-a1 fails 7 s after `certificates revoke server-a1`. The control also restarts the storage
nodes, which closes the open streams.
"""
import threading
import time

import psycopg

from harness import run_case


def find_fault(cluster, is_control):
    cluster.create_cluster()
    connection = psycopg.connect(cluster.check_command("dsn", "--server", "server-a1").strip(), autocommit=True)
    connection.execute("CREATE TABLE ledger (id int PRIMARY KEY)")
    cluster.check_command("certificates", "revoke", "server-a1")
    time.sleep(7)
    if is_control:
        cluster.stop_processes(*cluster.list_names("storage"))
        for name in cluster.list_names("storage"):
            cluster.start_process(name)
        time.sleep(7)
    committed_event = threading.Event()

    def insert_row():
        try:
            connection.execute("INSERT INTO ledger VALUES (1)")
            committed_event.set()
        except psycopg.Error as error:
            print(error)

    threading.Thread(target=insert_row, daemon=True).start()
    if not committed_event.wait(5):
        return None
    return f"server-a1 committed 7 s after its revocation; `status --wait` passes: {cluster.is_healthy(3)}"


if __name__ == "__main__":
    run_case(find_fault)
