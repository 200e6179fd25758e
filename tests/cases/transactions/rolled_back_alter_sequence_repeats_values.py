#!/usr/bin/python3
"""Values that were drawn after ALTER SEQUENCE are returned again once that transaction rolls back.

Usage: rolled_back_alter_sequence_repeats_values.py BINARY [control]. The control omits ALTER SEQUENCE.
PostgreSQL repeats them too, but docs/schema.md promises more.
"""
# xfail: known issue
from cases.sql.harness import Fault, run_case


def check_values(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE SEQUENCE references_sent MAXVALUE 1000")
    session.run_query("BEGIN" if is_control else "BEGIN; ALTER SEQUENCE references_sent NO MAXVALUE")
    first_value = session.get_value("SELECT nextval('references_sent')")
    session.run_query("ROLLBACK")
    second_value = cluster.open_connection().get_value("SELECT nextval('references_sent')")
    if first_value == second_value:
        raise Fault("two different values", f"{first_value} twice")


run_case(check_values)
