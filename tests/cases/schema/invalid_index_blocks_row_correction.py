#!/usr/bin/python3
"""A row for which an invalid index's expression fails can be neither updated nor deleted.

Usage: invalid_index_blocks_row_correction.py BINARY [control]. In the control, the expression succeeds for the row.
"""
from cases.support.script import check_setup
from cases.support.sql_sessions import run_case, run_statement, start_cluster


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster:
        migrator, first_writer, second_writer = (cluster.open_connection() for _ in range(3))
        migrator.execute("CREATE TABLE entries (id int PRIMARY KEY, reference text)")
        migrator.execute("INSERT INTO entries VALUES (1, %s)", ["7" if is_control else "unknown"])
        first_writer.execute("BEGIN; INSERT INTO entries VALUES (2, '8')")
        migrator.execute("SET statement_timeout = '1s'")
        result = run_statement(migrator, "CREATE INDEX CONCURRENTLY by_reference ON entries ((reference::int))")
        check_setup(result != "CREATE INDEX", "expected the build to time out beside the open transaction")
        first_writer.execute("COMMIT")
        results = [run_statement(second_writer, "UPDATE entries SET reference = '9' WHERE id = 1"),
                   run_statement(second_writer, "DELETE FROM entries WHERE id = 1")]
    if results != ["UPDATE 1", "DELETE 1"]:
        return f"expected UPDATE 1 and DELETE 1 after the failed build, got {results}"
    return None


run_case(find_fault)
