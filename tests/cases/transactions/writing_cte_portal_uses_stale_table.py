#!/usr/bin/python3
"""A bound SELECT with a write in WITH ignores an index that its session creates before the Execute.

Usage: writing_cte_portal_uses_stale_table.py BINARY [control]. The control creates the index before the Bind.
"""
from cases.sql.harness import Fault, run_case

CREATE_INDEX = "CREATE UNIQUE INDEX ON payments (reference)"


def check_index(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE payments (id int PRIMARY KEY, reference int)")
    session.run_query("BEGIN")
    if is_control:
        session.run_query(CREATE_INDEX)
    session.open_portal("write",
                        "WITH payment AS (INSERT INTO payments VALUES (1, 7) RETURNING id) SELECT id FROM payment")
    # To refuse either step is also correct.
    if not is_control and session.run_query(CREATE_INDEX, check=False).sqlstate:
        return
    if session.fetch_rows("write", check=False).sqlstate:
        return
    session.run_query("COMMIT")
    indexed_rows = session.run_query("SELECT id FROM payments WHERE reference = 7").rows
    sqlstate = session.run_query("INSERT INTO payments VALUES (2, 7)", check=False).sqlstate
    if (indexed_rows, sqlstate) != ([("1",)], "23505"):
        raise Fault("row 1 by the index, and 23505 for a duplicate",
                    f"indexed_rows={indexed_rows}, sqlstate={sqlstate}")


run_case(check_index)
