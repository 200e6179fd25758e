#!/usr/bin/python3
"""The proxy closes the connection of Go's lib/pq without an error when the server ends, so lib/pq repeats a write.

An idle session must still be closed without an error, so that lib/pq sends its next statement on another connection.
Usage: lib_pq_repeats_statement_after_server_loss.py BINARY
"""
from cases.sql.harness import (SYNC, WRITER, Connection, Fault, encode_bind, encode_execute, encode_parse, encode_query,
                               run_case, wait_until_blocked)
from cases.support.script import check_setup
from psycopg.conninfo import conninfo_to_dict

LIB_PQ_PARAMETERS = {"client_encoding": "UTF8", "datestyle": "ISO, MDY", "extra_float_digits": "2"}
UPDATE = "UPDATE accounts SET balance = balance + 1"


def read_last_messages(session):
    """Returns the severity and SQLSTATE of each error, and "Z" for each ReadyForQuery, up to the connection's end."""
    messages = []
    try:
        while True:
            kind, payload = session.read_message()
            if kind == b"E":
                fields = {field[:1]: field[1:] for field in payload.decode().split("\0")}
                messages.append((fields["S"], fields["C"]))
            elif kind == b"Z":
                messages.append("Z")
    except OSError:
        return messages


def check_server_loss(cluster, _):
    holder = cluster.open_connection()
    holder.run_query("CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (0)")
    options = conninfo_to_dict(cluster.format_dsn("--proxy"))
    sessions = [Connection(options | {"startup_parameters": parameters})
                for parameters in [LIB_PQ_PARAMETERS] * 3 + [{}]]
    simple, extended, _idle, other_client = sessions
    for session in sessions:
        # The proxy reads this reply in several parts.
        session.run_query("SELECT repeat('Z', n * 100) FROM generate_series(0, 100) n")
    holder.run_query(f"BEGIN; {UPDATE}")
    simple.send_messages(encode_query(UPDATE))
    extended.send_messages(encode_parse("", UPDATE), encode_bind("", ""), encode_execute(""), SYNC)
    other_client.send_messages(encode_query(UPDATE))
    for session in (simple, extended, other_client):
        check_setup(wait_until_blocked(cluster, session, timeout=60), "expected the update to wait for its row")
    cluster.run_local("kill", WRITER)
    expected = [[("ERROR", "08007"), "Z"]] * 2 + [[], []]
    if (actual := list(map(read_last_messages, sessions))) != expected:
        raise Fault(expected, actual)


run_case(check_server_loss, proxy_count=1)
