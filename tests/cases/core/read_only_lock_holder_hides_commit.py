#!/usr/bin/python3
"""A READ COMMITTED transaction misses a commit that the previous holder of its row lock had already read.

The second transaction holds row 2, waits for the first one's row 1, and writes nothing. The third waits for row 2.
In the control the second transaction also inserts a row.
"""
import threading

from harness import Cluster, print_log, require_condition, run_case

ROUND_COUNT = 10


def start_counting(connection, lock_statements, round_number, counts):
    """Starts a thread that runs `lock_statements`, counts the payments of `round_number` into `counts`, and commits."""
    def count_payments():
        cursor = connection.execute("; ".join(
            [*lock_statements, f"SELECT count(*) FROM payments WHERE round_number = {round_number}", "COMMIT"]))
        for _ in lock_statements:
            cursor.nextset()
        counts.append(cursor.fetchone()[0])

    thread = threading.Thread(target=count_payments)
    thread.start()
    return thread


def format_lock(row_id):
    return f"SELECT id FROM accounts WHERE id = {row_id} FOR UPDATE"


def wait_for_blocked_sessions(cluster, session_count):
    require_condition(f"{session_count} blocked sessions", lambda: cluster.try_statement(
        "SELECT count(blocking_pid) FROM pg_stat_activity") == session_count, 10)


def find_fault(is_control):
    with Cluster(nodes_per_site=2) as cluster:
        first, second, third = (cluster.open_connection() for _ in range(3))
        first.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);"
                      "CREATE TABLE payments (round_number int PRIMARY KEY); CREATE TABLE audits (round_number int)")
        second_counts, third_counts = [], []
        for round_number in range(ROUND_COUNT):
            first.execute(f"BEGIN; {format_lock(1)}; INSERT INTO payments VALUES ({round_number})")
            second.execute(f"BEGIN; {format_lock(2)}")
            if is_control:
                second.execute("INSERT INTO audits VALUES (%s)", [round_number])
            threads = [start_counting(second, [format_lock(1)], round_number, second_counts),
                       start_counting(third, ["BEGIN", format_lock(2)], round_number, third_counts)]
            wait_for_blocked_sessions(cluster, 2)
            first.execute("COMMIT")
            for thread in threads:
                thread.join()
        print_log(f"payments counted under row 2's lock: first {second_counts}, then {third_counts}")
        require_condition("a count for each round", lambda: len(second_counts + third_counts) == 2 * ROUND_COUNT, 0)
        if second_counts + third_counts != [1] * (2 * ROUND_COUNT):
            return f"expected both holders to count 1 payment, got 0 in {third_counts.count(0)} of {ROUND_COUNT} rounds"
        return None


run_case(find_fault)
