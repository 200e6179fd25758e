#!/usr/bin/python3
"""IN on arrays is printed as ANY of a two-dimensional array, which can be neither restored nor bound again.

Usage: array_in_list_is_printed_as_nested_array.py BINARY [control]. The control's check uses OR.
"""
# xfail: known issue
from cases.sql.harness import Fault, run_case


def check_printed_constraint(cluster, is_control):
    session = cluster.open_connection()
    condition = "scopes = '{read}' OR scopes = '{read,write}'" if is_control else "scopes IN ('{read}', '{read,write}')"
    session.run_query(f"CREATE TABLE tokens (scopes text[] CONSTRAINT known_scopes CHECK ({condition}))")
    definition = session.get_value("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'known_scopes'")
    result = session.run_query(f"CREATE TABLE restored_tokens (scopes text[], {definition})", check=False)
    if result.sqlstate:
        raise Fault("a constraint definition that can be restored", f"sqlstate={result.sqlstate} for {definition}")


run_case(check_printed_constraint)
