#!/usr/bin/python3
"""pg_indexes.indexdef does not quote identifiers, so executing it creates a unique index on another column.

Usage: index_definition_omits_quotes.py BINARY [control]. The control's column name needs no quotes.
"""
from harness import Cluster, Fault, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]


def check_index_definition(cluster: Cluster, is_control: bool) -> None:
    session = cluster.open_connection()
    column = "external_code" if is_control else '"Code"'
    session.run_query(f"CREATE TABLE items (code int, {column} int)")
    expected_definition = f"CREATE UNIQUE INDEX items_code ON public.items USING btree ({column})"
    session.run_query(expected_definition)
    definition = session.get_value("SELECT indexdef FROM pg_indexes WHERE indexname = 'items_code'")
    session.run_query(f"DROP INDEX items_code; {definition}")
    sqlstate = session.run_query("INSERT INTO items VALUES (1, 5), (2, 5)", check=False).sqlstate
    if (definition, sqlstate) != (expected_definition, "23505"):
        raise Fault((expected_definition, "23505"), (definition, sqlstate))


run_case(check_index_definition, settings=SETTINGS)
