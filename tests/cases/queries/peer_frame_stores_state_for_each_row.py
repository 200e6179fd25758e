#!/usr/bin/python3
"""A window frame whose start stays or jumps stores an aggregate state for each row, and fails with 53200.

Usage: peer_frame_stores_state_for_each_row.py BINARY [control]. The control computes the same totals with PARTITION BY.
"""
from cases.support.sql_sessions import run_case, run_statement, start_cluster

ROW_COUNT = 100_000


def find_fault(binary, is_control):
    window = "PARTITION BY day" if is_control else "ORDER BY day RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"
    with start_cluster(binary, settings={"server.work_memory": "16MiB"}) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"""
            CREATE TABLE payments (id int PRIMARY KEY, day int, amount numeric(12, 2));
            INSERT INTO payments SELECT n, n % 3, n % 100 FROM generate_series(1, {ROW_COUNT}) n""")
        statement = f"""SELECT count(total), count(mean) FROM (
            SELECT sum(amount) OVER w AS total, avg(amount) OVER w AS mean FROM payments WINDOW w AS ({window})) t"""
        if (actual := run_statement(connection, statement)) != [(ROW_COUNT, ROW_COUNT)]:
            return f"expected {ROW_COUNT} rows, got {actual}"
    return None


run_case(find_fault)
