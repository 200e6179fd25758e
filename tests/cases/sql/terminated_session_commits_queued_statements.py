#!/usr/bin/python3
"""A session that pg_terminate_backend has ended commits the statements that its client had already sent.

The control cancels the statement instead, after which the queued INSERT must commit.
"""
from harness import Fault, encode_query, run_case, wait_until, wait_until_blocked

ROUND_COUNT = 20


def check_termination(cluster, is_control):
    function = "pg_cancel_backend" if is_control else "pg_terminate_backend"
    holder, observer = cluster.open_connection(), cluster.open_connection()
    observer.run_query("CREATE TABLE locked (id int PRIMARY KEY); INSERT INTO locked VALUES (1);"
                       "CREATE TABLE payments (id int PRIMARY KEY)")
    holder.run_query("BEGIN; DELETE FROM locked")
    for payment_id in range(ROUND_COUNT):
        target = cluster.open_connection()
        target.send_messages(encode_query("DELETE FROM locked"),
                             encode_query(f"INSERT INTO payments VALUES ({payment_id})"))
        if not wait_until_blocked(cluster, target):
            raise RuntimeError(f"session {target.pid} does not wait for the lock")
        observer.run_query(f"SELECT {function}({target.pid})")
        if is_control:
            target.read_result(check=False)
            target.read_result()
        elif not wait_until(lambda: not observer.run_query(
                f"SELECT pid FROM pg_stat_activity WHERE pid = {target.pid}").rows):
            raise Fault(f"the end of session {target.pid}", "a row in pg_stat_activity")
    payment_ids = [int(row[0]) for row in observer.run_query("SELECT id FROM payments ORDER BY id").rows]
    expected_ids = list(range(ROUND_COUNT)) if is_control else []
    if payment_ids != expected_ids:
        raise Fault(f"payment ids {expected_ids}", payment_ids)


run_case(check_termination)
