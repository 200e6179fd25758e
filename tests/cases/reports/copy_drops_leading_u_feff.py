#!/usr/bin/python3
"""COPY FROM removes U+FEFF from the first value of the data that PostgreSQL's COPY TO writes.

Usage: copy_drops_leading_u_feff.py BINARY [control]. The control sends that row second.
"""
# xfail: known issue
from cases.sql.harness import Fault, encode_message, encode_query, run_case

ROWS = [("\ufeffINV-1", "10"), ("INV-2", "20")]


def check_copied_rows(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE invoices (reference text PRIMARY KEY, amount int)")
    data = "".join("\t".join(row) + "\n" for row in (reversed(ROWS) if is_control else ROWS))
    session.send_messages(encode_query("COPY invoices FROM stdin"), encode_message(b"d", data.encode()),
                          encode_message(b"c"))
    session.read_result()
    if (rows := session.run_query("SELECT * FROM invoices ORDER BY amount").rows) != ROWS:
        raise Fault(ROWS, rows)


run_case(check_copied_rows)
