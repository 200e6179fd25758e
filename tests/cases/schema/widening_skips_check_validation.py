#!/usr/bin/python3
"""A change of type that needs no rewrite binds the column's checks again, but does not validate them.

Usage: widening_skips_check_validation.py BINARY [control]. The control's USING clause forces a rewrite.
"""
# xfail: known issue
from cases.sql.harness import Fault, run_case

CONDITION = "length(to_hex(checksum)) <= 8"


def check_stored_rows(cluster, is_control):
    session = cluster.open_connection()
    session.run_query(f"CREATE TABLE files (id int PRIMARY KEY, checksum int CHECK ({CONDITION}));"
                      "INSERT INTO files VALUES (1, -1)")
    session.run_query("ALTER TABLE files ALTER checksum TYPE bigint" + (" USING checksum + 0" if is_control else ""),
                      check=False)
    if rows := session.run_query(f"SELECT * FROM files WHERE NOT ({CONDITION})").rows:
        raise Fault("sqlstate=23514", f"committed rows that violate a validated check: {rows}")


run_case(check_stored_rows)
