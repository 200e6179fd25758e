#!/usr/bin/python3
"""A write or FOR UPDATE with `unindexed_column IN (SELECT ...)` loads its whole table into a hash table.

Usage: update_with_in_subquery_hashes_whole_table.py BINARY [control]. The control uses `= ANY (ARRAY(SELECT ...))`.
"""
from cases.support.sql_sessions import copy_rows, run_case, run_statement, start_cluster

ROW_COUNT = 40_000


def find_fault(binary, is_control):
    with start_cluster(binary, settings={"server.work_memory": "16MiB"}) as cluster:
        connection = cluster.open_connection()
        connection.execute("""
            CREATE TABLE entries (id int PRIMARY KEY, batch int, state text, note text);
            CREATE TABLE failed_batches (batch int PRIMARY KEY); INSERT INTO failed_batches VALUES (7), (9)""")
        copy_rows(connection, "entries", ROW_COUNT, lambda index: f"{index}\t{index}\tnew\t{'x' * 1000}\n", 5000)
        subquery = "(SELECT batch FROM failed_batches)"
        condition = f"batch = ANY (ARRAY{subquery})" if is_control else f"batch IN {subquery}"
        expected_results = {f"UPDATE entries SET state = 'failed' WHERE {condition}": "UPDATE 2",
                            f"SELECT length(note) FROM entries WHERE {condition} FOR UPDATE": [(1000,), (1000,)],
                            f"DELETE FROM entries WHERE {condition}": "DELETE 2"}
        return "\n".join(f"{statement}: expected {expected}, got {actual}"
                         for statement, expected in expected_results.items()
                         if (actual := run_statement(connection, statement)) != expected)


run_case(find_fault)
