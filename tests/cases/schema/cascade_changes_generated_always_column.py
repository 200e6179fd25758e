#!/usr/bin/python3
"""ON UPDATE CASCADE assigns a value to a column that is GENERATED ALWAYS AS IDENTITY.

Usage: cascade_changes_generated_always_column.py BINARY [control]. The control updates that column directly.
"""
# xfail: known issue
from cases.sql.harness import Fault, run_case


def check_identity_column(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2);"
                      "CREATE TABLE receipts (id int GENERATED ALWAYS AS IDENTITY REFERENCES orders ON UPDATE CASCADE);"
                      "INSERT INTO receipts DEFAULT VALUES")
    statement = "UPDATE receipts SET id = 2" if is_control else "UPDATE orders SET id = 3 WHERE id = 1"
    if (sqlstate := session.run_query(statement, check=False).sqlstate) != "428C9":
        raise Fault("sqlstate=428C9", f"sqlstate={sqlstate} and id={session.get_value('SELECT id FROM receipts')}")


run_case(check_identity_column)
