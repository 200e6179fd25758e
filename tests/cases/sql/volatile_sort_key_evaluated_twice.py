#!/usr/bin/python3
"""A volatile output column that is also a sort key is evaluated twice for each row. The control sorts by id."""
import time

from harness import Fault, run_case

SLEEP_SECONDS = 1
ROW_COUNT = 2


def check_call_count(cluster, is_control):
    connection = cluster.open_connection()
    connection.run_query("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1), (2)")
    start_time = time.monotonic()
    connection.run_query(f"SELECT pg_sleep({SLEEP_SECONDS}) IS NULL FROM items ORDER BY {'id' if is_control else 1}")
    call_count = int((time.monotonic() - start_time) / SLEEP_SECONDS)
    if call_count != ROW_COUNT:
        raise Fault(f"{ROW_COUNT} calls of pg_sleep", call_count)


run_case(check_call_count)
