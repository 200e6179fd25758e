#!/usr/bin/python3
"""A REPEATABLE READ transaction must keep seeing a row after another session has created an index.

The index has to commit while a statement checks its plan. Setting a long search_path before each statement only makes
that check last longer. The control creates the index between two requests.
"""
# xfail: known issue
import threading
import time

from cases.sql.harness import SYNC, Fault, encode_bind, encode_execute, encode_parse, run_case
from cases.support.script import print_log

STATEMENT_COUNT = 300
TIMEOUT_SECONDS = 30
SEARCH_PATH = ", ".join(f"absent_{index}" for index in range(200)) + ", public"
READ = "SELECT id FROM entries WHERE batch = 7"


def check_case(cluster, is_control):
    reader, administrator = cluster.open_connection(), cluster.open_connection()
    administrator.run_query("CREATE TABLE entries (id int PRIMARY KEY, batch int); INSERT INTO entries VALUES (1, 7)")
    reader.run_messages(encode_parse("set", f"SET search_path = {SEARCH_PATH}"),
                        encode_parse("get", "SELECT batch FROM entries WHERE id = 1"))
    requests = b"".join(encode_bind("", name) + encode_execute("") for name in ("set", "get")) * STATEMENT_COUNT
    deadline, attempt_count = time.monotonic() + TIMEOUT_SECONDS / (3 if is_control else 1), 0
    while time.monotonic() < deadline:
        attempt_count += 1
        expected_rows = reader.run_query(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {READ}").rows
        creation = threading.Thread(target=administrator.run_query, args=["CREATE INDEX batches ON entries (batch)"])
        if is_control:
            creation.start()
            creation.join()
        reader.send_messages(requests, SYNC)
        if not is_control:
            creation.start()
        reader.read_result()
        creation.join()
        rows = reader.run_query(READ).rows
        if rows != expected_rows:
            tags = reader.run_query("UPDATE entries SET batch = 8 WHERE batch = 7").tags
            print_log(f"attempt_count={attempt_count} tags={tags}")
            raise Fault(expected_rows, rows)
        reader.run_query("COMMIT")
        administrator.run_query("DROP INDEX batches")
    print_log(f"attempt_count={attempt_count}")


run_case(check_case)
