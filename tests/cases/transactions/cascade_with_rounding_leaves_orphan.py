#!/usr/bin/python3
"""ON UPDATE CASCADE leaves an orphan if the child's type rounds the new key back to the old one.

Usage: cascade_with_rounding_leaves_orphan.py BINARY [control]. The control's new key needs no rounding.
PostgreSQL leaves the orphan too.
"""
# xfail: known issue
from cases.sql.harness import Fault, run_case


def check_orphans(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE rates (percent numeric PRIMARY KEY); INSERT INTO rates VALUES (1.5);"
                      "CREATE TABLE fees (percent numeric(4, 1) REFERENCES rates ON UPDATE CASCADE);"
                      "INSERT INTO fees VALUES (1.5)")
    session.run_query(f"UPDATE rates SET percent = {'1.6' if is_control else '1.52'}", check=False)
    if orphans := session.run_query("SELECT * FROM fees WHERE percent NOT IN (SELECT percent FROM rates)").rows:
        raise Fault("sqlstate=23503", f"committed fees without a rate: {orphans}")


run_case(check_orphans)
