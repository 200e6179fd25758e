#!/usr/bin/python3
"""Under REPEATABLE READ, a referential action on a row that changed after the snapshot leaves its index entries stale.

Usage: repeatable_read_cascade_mixes_row_versions.py BINARY [control]. The control changes the row before the snapshot.
"""
# xfail: known issue
from cases.sql.harness import Fault, run_case

SETTLE_PAYMENT = "UPDATE payments SET state = 'settled' WHERE id = 1"


def check_payment(cluster, is_control):
    cleaner, settler = cluster.open_connection(), cluster.open_connection()
    cleaner.run_query("CREATE TABLE batches (id int PRIMARY KEY);"
                      "CREATE TABLE payments (id int PRIMARY KEY, batch_id int REFERENCES batches ON DELETE SET NULL,"
                      "                       state text);"
                      "CREATE INDEX ON payments (state);"
                      "INSERT INTO batches VALUES (1); INSERT INTO payments VALUES (1, 1, 'draft')")
    if is_control:
        settler.run_query(SETTLE_PAYMENT)
    cleaner.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM batches")
    if not is_control:
        settler.run_query(SETTLE_PAYMENT)
    # PostgreSQL fails the first statement with 40001. That is correct for either.
    result = cleaner.run_query("DELETE FROM batches WHERE id = 1;"
                               "DELETE FROM payments WHERE state = 'draft' RETURNING id, state", check=False)
    cleaner.run_query("COMMIT")
    rows = settler.run_query("SELECT id, state FROM payments").rows
    if result.sqlstate not in (None, "40001") or rows != [("1", "settled")]:
        raise Fault("the settled payment to remain",
                    f"rows={rows}: DELETE WHERE state = 'draft' returned {result.rows}, sqlstate={result.sqlstate}")


run_case(check_payment)
