#!/usr/bin/python3
"""Four unlisted differences from PostgreSQL 15.

Usage: small_sql_differences.py BINARY [control]. The control omits the trigger of each.
"""
from harness import Fault, run_case


def check_differences(cluster, is_control):
    session = cluster.open_connection()
    differences = {}

    session.run_query("CREATE TABLE payments (id int PRIMARY KEY, amount numeric, atomic bool, settled bool)")
    call = "current_setting('app.tenant')" if is_control else "current_setting('app.tenant', true)"
    result = session.run_query(f"BEGIN; INSERT INTO payments VALUES (8); COMMIT; SELECT {call}; "
                               "INSERT INTO payments VALUES (9)", check=False)
    if session.get_value("SELECT count(*) FROM payments") == "1":
        differences[call] = f"SQLSTATE {result.sqlstate}, after half of the query string committed"

    session.run_query(f"INSERT INTO payments VALUES (1, {'10.50' if is_control else '10.5'}), (2, 10.50)")
    rows = session.run_query("SELECT min(amount), max(amount) FROM payments").rows
    if rows != [("10.50", "10.50")]:
        differences["min and max of equal numerics"] = rows

    column = "settled" if is_control else "atomic"
    result = session.run_query(f"UPDATE payments SET {column} = true WHERE id = 1;" * 500, check=False)
    if result.sqlstate:
        differences["500 statements that name a column 'atomic'"] = result.sqlstate

    session.run_query("CREATE TABLE events (id int)")
    zone = "Europe/Berlin" if is_control else "CET-1CEST,M3.5.0,M10.5.0/3"
    result = session.run_query(f"BEGIN; INSERT INTO events VALUES (1); COMMIT; SET TIME ZONE '{zone}'; "
                               "INSERT INTO events VALUES (2)", check=False)
    if session.get_value("SELECT count(*) FROM events") == "1":
        differences[zone] = f"SQLSTATE {result.sqlstate}, after half of the query string committed"

    if differences:
        raise Fault("PostgreSQL's results, or 0A000 before any commit", differences)


run_case(check_differences)
