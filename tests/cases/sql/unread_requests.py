"""Cancels UPDATEs that a busy thread has yet to read. The control omits the large INSERT that occupies it."""
import concurrent.futures
import itertools
import time

from psycopg.conninfo import conninfo_to_dict

from harness import Connection, Fault, encode_query

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
SESSION_COUNT = 6
ROW_COUNTS = itertools.count(240_000)  # Each row count is a new query shape, so each INSERT is parsed.


def count_lost_cancellations(cluster, uses_proxy, uses_function, is_control):
    options = conninfo_to_dict(cluster.format_dsn(*(["--proxy"] if uses_proxy else [])))
    holder, loader, *sessions = [Connection(options) for _ in range(SESSION_COUNT + 2)]
    lost_count = 0
    for _ in range(4):
        holder.run_query("BEGIN; SELECT * FROM accounts WHERE id = 1 FOR UPDATE")
        insert = "INSERT INTO imports VALUES " + ",".join(f"({index})" for index in range(next(ROW_COUNTS)))
        loader.send_messages(encode_query("SELECT 1" if is_control else insert))
        time.sleep(0.1)
        for session in sessions:
            session.send_messages(encode_query("UPDATE accounts SET balance = balance + 1 WHERE id = 1"))
        time.sleep(0.1)
        if uses_function:
            holder.run_query("SELECT " + ",".join(f"pg_cancel_backend({session.pid})" for session in sessions))
        else:
            with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
                list(executor.map(Connection.send_cancel_request, sessions))
        loader.read_result()
        time.sleep(0.5)
        holder.run_query("COMMIT")
        lost_count += sum(session.read_result(check=False).sqlstate != "57014" for session in sessions)
    print(f"uses_proxy={uses_proxy} uses_function={uses_function} lost_count={lost_count} of {4 * SESSION_COUNT}")
    return lost_count


def check_cancellation(variants, cluster, is_control):
    """`variants` holds pairs of (uses_proxy, uses_function)."""
    cluster.open_connection().run_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); "
                                        "CREATE TABLE imports (id int); INSERT INTO accounts VALUES (1, 0)")
    if lost_count := sum(count_lost_cancellations(cluster, *variant, is_control) for variant in variants):
        raise Fault("57014 for every UPDATE", f"{lost_count} other results")
