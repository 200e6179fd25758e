#!/usr/bin/python3
"""Definitions that Hexad accepts are refused in the form that PostgreSQL 15's pg_dump prints.

The control sends them as they were written.
"""
# xfail: known issue
from cases.clients import harness

# Each as written, and as dumped.
STATEMENTS = [
    ("CREATE INDEX ON payments (jsonb_extract_path_text(details, 'card', 'brand'))",
     "CREATE INDEX ON payments (jsonb_extract_path_text(details, VARIADIC ARRAY['card'::text, 'brand'::text]))"),
    ("CREATE VIEW exports AS SELECT jsonb_build_object('id', id, 'fee', NULL) FROM payments",
     "CREATE VIEW exports AS SELECT jsonb_build_object('id', payments.id, 'fee', NULL::unknown) FROM payments"),
]


def find_fault(binary, is_control):
    with harness.start_cluster(binary) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, details jsonb)")
        results = [harness.run_statement(connection, forms[0 if is_control else 1]) for forms in STATEMENTS]
    expected = ["CREATE INDEX", "CREATE VIEW"]
    return None if results == expected else f"expected {expected}, got {results}"


harness.run_case(find_fault)
