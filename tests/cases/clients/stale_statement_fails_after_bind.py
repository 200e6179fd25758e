#!/usr/bin/python3
"""A prepared statement whose result type has changed fails at Execute, after BindComplete. PostgreSQL fails the Bind.

Drivers repeat a statement only if it was not bound. The control sends Flush between Bind and Execute.
"""
from cases.sql import harness


def check_case(cluster, is_control):
    connection = cluster.open_connection()
    connection.run_query("CREATE TABLE accounts (id int PRIMARY KEY)")
    connection.run_messages(harness.encode_parse("lookup", "SELECT * FROM accounts WHERE id = $1"))
    connection.run_query("ALTER TABLE accounts ADD COLUMN name text")
    connection.send_messages(harness.encode_bind("", "lookup", ["1"]), harness.encode_message(b"H")
                             if is_control else b"",
                             harness.encode_execute(""), harness.SYNC)
    kinds = b""
    while not kinds.endswith(b"Z"):
        kinds += connection.read_message()[0]
    if kinds != b"EZ":
        raise harness.Fault("the message types b'EZ'", kinds)


harness.run_case(check_case)
