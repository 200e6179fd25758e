#!/usr/bin/python3
"""A change of type keeps an operator class that does not accept the new type, so the dumped index cannot be created.

Usage: type_change_keeps_operator_class.py BINARY [control]. The control's index names no operator class.
"""
from cases.sql.harness import Fault, run_case


def check_index_definition(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE payments (id int PRIMARY KEY, reference varchar(36));"
                      "CREATE INDEX by_reference ON payments "
                      f"(reference {'' if is_control else 'varchar_pattern_ops'})")
    session.run_query("ALTER TABLE payments ALTER reference TYPE uuid USING reference::uuid", check=False)
    definition = session.get_value("SELECT pg_get_indexdef('by_reference'::regclass)")
    result = session.run_query(f"DROP INDEX by_reference; {definition}", check=False)
    if result.sqlstate:
        raise Fault("an index definition that can be restored", f"sqlstate={result.sqlstate} for {definition}")


run_case(check_index_definition)
