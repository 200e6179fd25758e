#!/usr/bin/python3
"""ROLLBACK TO selects portals by their first Execute, and not by their Bind. The control uses RELEASE instead."""
from harness import Fault, run_case


def check_portals(cluster, is_control):
    connection = cluster.open_connection()
    end_savepoint = "RELEASE point" if is_control else "ROLLBACK TO point"
    connection.run_query("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1), (2), (3)")

    connection.run_query("BEGIN")
    connection.open_portal("outer_portal", "SELECT id FROM items ORDER BY id")
    connection.run_query("SAVEPOINT point")
    connection.fetch_rows("outer_portal", 1)
    connection.run_query(end_savepoint)
    outer_sqlstate = connection.fetch_rows("outer_portal", check=False).sqlstate
    connection.run_query("ROLLBACK")

    connection.run_query("BEGIN; SAVEPOINT point")
    connection.open_portal("inner_portal", "INSERT INTO items VALUES (4)")
    connection.run_query(end_savepoint)
    inner_sqlstate = connection.fetch_rows("inner_portal", check=False).sqlstate
    connection.run_query("COMMIT")

    actual = (outer_sqlstate, inner_sqlstate, connection.get_value("SELECT count(*) FROM items"))
    expected = (None, None, "4") if is_control else (None, "34000", "3")
    if actual != expected:
        raise Fault(f"(outer_sqlstate, inner_sqlstate, row_count) = {expected}", actual)


run_case(check_portals)
