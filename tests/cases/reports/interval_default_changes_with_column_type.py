#!/usr/bin/python3
"""An interval column's default regains its truncated fields when the column's type is widened.

Usage: interval_default_changes_with_column_type.py BINARY [control]. The control's default needs no truncation.
"""
# xfail: known issue
from cases.sql.harness import Fault, run_case


def check_default(cluster, is_control):
    session = cluster.open_connection()
    default = "1 day" if is_control else "1 day 12 hours"
    session.run_query(f"CREATE TABLE terms (id int PRIMARY KEY, grace_period interval day DEFAULT '{default}'); "
                      "INSERT INTO terms VALUES (1); ALTER TABLE terms ALTER grace_period TYPE interval; "
                      "INSERT INTO terms VALUES (2)")
    expected_rows = [("1", "1 day"), ("2", "1 day")]
    if (rows := session.run_query("SELECT * FROM terms ORDER BY id").rows) != expected_rows:
        raise Fault(expected_rows, rows)


run_case(check_default)
