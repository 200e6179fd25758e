#!/usr/bin/python3
"""A SELECT with a write in WITH checks no foreign key if its Execute does not arrive together with its Bind.

Usage: writing_cte_portal_skips_foreign_keys.py BINARY [control]. The control sends both messages in one write.
"""
import time

from cases.sql.harness import SYNC, Fault, encode_bind, encode_execute, encode_parse, run_case

INSERT_ENTRY = "WITH entry AS (INSERT INTO entries VALUES (1, $1) RETURNING id) SELECT id FROM entry"


def check_foreign_key(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE accounts (id int PRIMARY KEY);"
                      "CREATE TABLE entries (id int PRIMARY KEY, account_id int REFERENCES accounts)")
    first_part = encode_parse("", INSERT_ENTRY) + encode_bind("", "", ["99"])
    second_part = encode_execute("") + SYNC
    if is_control:
        session.send_messages(first_part, second_part)
    else:
        # One request in two TCP segments.
        session.send_messages(first_part)
        time.sleep(0.2)
        session.send_messages(second_part)
    sqlstate = session.read_result(check=False).sqlstate
    rows = cluster.open_connection().run_query("SELECT * FROM entries").rows
    if (sqlstate, rows) != ("23503", []):
        raise Fault("sqlstate=23503 and no entry",
                    f"sqlstate={sqlstate} and committed entries {rows} without an account")


run_case(check_foreign_key)
