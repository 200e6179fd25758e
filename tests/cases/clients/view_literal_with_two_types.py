#!/usr/bin/python3
"""A view compares one literal with a date and a timestamptz, and gives other rows in another time zone.

The control reads the view in the time zone in which it was created.
"""
from cases.clients import harness


def find_fault(binary, is_control):
    with harness.start_cluster(binary) as cluster:
        creator, reader = cluster.open_connection(), cluster.open_connection()
        creator.execute("SET TimeZone = 'Europe/Berlin'")
        creator.execute("""CREATE TABLE mandates (id int PRIMARY KEY, valid_from date, expires_at timestamptz);
                           INSERT INTO mandates VALUES (1, '2024-01-01', '2025-01-01 00:00+00')""")
        creator.execute("CREATE VIEW active AS SELECT id FROM mandates WHERE '2024-01-01' BETWEEN valid_from AND "
                        "expires_at")
        reader.execute(f"SET TimeZone = '{'Europe/Berlin' if is_control else 'UTC'}'")
        rows = harness.run_statement(reader, "SELECT id FROM active")
    return None if rows == [(1,)] else f"expected [(1,)], got {rows}"


harness.run_case(find_fault)
