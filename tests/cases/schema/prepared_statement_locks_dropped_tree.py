#!/usr/bin/python3
"""After a rewrite, a prepared statement with a subquery waits for the dropped tree and deadlocks.

Usage: prepared_statement_locks_dropped_tree.py BINARY [control].
In the control, the first ALTER TABLE rewrites nothing.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from cases.support.sql_sessions import run_case, run_statement, start_cluster

QUEUE_DELAY_S = 0.5


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster, ThreadPoolExecutor(4) as executor:
        first_change, second_change, first_writer, second_writer = (cluster.open_connection() for _ in range(4))

        def start_statement(connection, text):
            future = executor.submit(run_statement, connection, text)
            time.sleep(QUEUE_DELAY_S)
            return future

        first_change.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, code bigint);"
                             "INSERT INTO accounts VALUES (1, 0, 0), (2, 0, 0), (3, 0, 0)")
        second_writer.execute("PREPARE credit AS UPDATE accounts SET balance = balance + 1 "
                              "WHERE id IN (SELECT max(id) FROM accounts); EXECUTE credit")
        change = "ADD COLUMN note text" if is_control else "ALTER code TYPE text"
        first_change.execute(f"BEGIN; ALTER TABLE accounts {change}")
        futures = [start_statement(first_writer, "BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1"),
                   start_statement(second_change, "ALTER TABLE accounts ADD COLUMN owner text")]
        first_change.execute("COMMIT")
        futures[0].result()
        futures.append(start_statement(second_writer,
                                       "BEGIN; UPDATE accounts SET balance = 1 WHERE id = 2; EXECUTE credit; COMMIT"))
        first_writer.execute("COMMIT")
        results = [future.result() for future in futures]
        return f"expected no error, got {results}" if any(result[0].isdigit() for result in results) else None


run_case(find_fault)
