#!/usr/bin/python3
"""The restore of a dump removes U+FEFF from an enum value in the first column of the first row.

Usage: restore_drops_u_feff_of_enum.py BINARY [control]. The control sends that row second.
"""
from cases.sql.harness import Fault, encode_message, encode_query, run_case

ROWS = [("\ufeffopen", "1"), ("open", "2")]


def check_restored_rows(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TYPE state AS ENUM ('open', '\ufeffopen')")
    session.run_query("CREATE TABLE bills (state state, id int); SET row_security = off")
    data = "".join("\t".join(row) + "\n" for row in (reversed(ROWS) if is_control else ROWS))
    session.send_messages(encode_query("COPY bills FROM stdin"), encode_message(b"d", data.encode()),
                          encode_message(b"c"))
    session.read_result()
    if (rows := session.run_query("SELECT * FROM bills ORDER BY id").rows) != ROWS:
        raise Fault(ROWS, rows)


run_case(check_restored_rows)
