#!/usr/bin/python3
"""COPY reads a number without a unit as seconds, although the interval column's fields give it another unit.

Usage: copy_ignores_interval_fields.py BINARY [control]. The control's input names each unit.
"""
# xfail: known issue
from cases.sql.harness import Fault, encode_message, encode_query, run_case

EXPECTED_ROWS = [("30 days", "6 mons", "00:15:00", "00:01:30", '{"7 days"}')]


def check_copied_intervals(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE terms (due interval day, duration interval month, hold interval minute,"
                      "retry interval minute to second, reminders interval day[])")
    line = "30 days,6 months,15 minutes,90 seconds,{7 days}\n" if is_control else "30,6,15,1:30,{7}\n"
    session.send_messages(encode_query("COPY terms FROM STDIN (FORMAT csv)"), encode_message(b"d", line.encode()),
                          encode_message(b"c"))
    session.read_result()
    if (rows := session.run_query("SELECT * FROM terms").rows) != EXPECTED_ROWS:
        raise Fault(EXPECTED_ROWS, rows)


run_case(check_copied_intervals)
