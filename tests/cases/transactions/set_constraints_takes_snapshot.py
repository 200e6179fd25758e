#!/usr/bin/python3
"""SET CONSTRAINTS takes the REPEATABLE READ snapshot, so a later LOCK TABLE no longer gives a current one.

Usage: set_constraints_takes_snapshot.py BINARY [control]. The control runs SET CONSTRAINTS after LOCK TABLE.
"""
# xfail: known issue
from cases.sql.harness import Fault, run_case


def check_total(cluster, is_control):
    auditor, payer = cluster.open_connection(), cluster.open_connection()
    payer.run_query("CREATE TABLE entries (amount int); INSERT INTO entries VALUES (10)")
    auditor.run_query(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {'' if is_control else 'SET CONSTRAINTS ALL DEFERRED'}")
    payer.run_query("INSERT INTO entries VALUES (20)")
    auditor.run_query("LOCK TABLE entries; SET CONSTRAINTS ALL DEFERRED")
    if (total := auditor.get_value("SELECT sum(amount) FROM entries")) != "30":
        raise Fault("total=30", f"total={total}")


run_case(check_total)
