#!/usr/bin/python3
"""A REPEATABLE READ query assumes a NOT NULL constraint that was added after its snapshot, and returns wrong rows.

Usage: not_null_is_applied_to_older_snapshot.py BINARY [control]. The control omits SET NOT NULL.
"""
# xfail: known issue
from cases.sql.harness import Fault, run_case

EXPECTED_ROWS = {
    "SELECT id FROM payments ORDER BY amount DESC NULLS LAST LIMIT 1": [("3",)],
    "SELECT count(p) FROM payments p": [("3",)],
    "SELECT row_to_json(p) FROM payments p WHERE id = 2": [('{"amount":null,"id":2}',)],
}


def check_snapshot_rows(cluster, is_control):
    reader, migrator = cluster.open_connection(), cluster.open_connection()
    reader.run_query("CREATE TABLE payments (amount int, id int PRIMARY KEY); CREATE INDEX ON payments (amount);"
                     "INSERT INTO payments VALUES (10, 1), (NULL, 2), (30, 3)")
    reader.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    migrator.run_query("UPDATE payments SET amount = 0 WHERE amount IS NULL")
    if not is_control:
        migrator.run_query("ALTER TABLE payments ALTER amount SET NOT NULL")
    differences = []
    for query, expected_rows in EXPECTED_ROWS.items():
        result = reader.run_query(query, check=False)
        if result.sqlstate == "40001":
            break
        if result.rows != expected_rows:
            differences.append(f"{query}: expected {expected_rows} or 40001, got {result.sqlstate or result.rows}")
    if differences:
        raise Fault("\n".join(differences))


run_case(check_snapshot_rows)
