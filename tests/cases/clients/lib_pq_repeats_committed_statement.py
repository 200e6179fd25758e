#!/usr/bin/python3
"""Go's lib/pq repeats a statement whose outcome is unknown, so that it commits twice, or seems to be refused.

lib/pq reads up to ReadyForQuery after an ErrorResponse. If that is FATAL, or the connection ends first, it returns
driver.ErrBadConn, and database/sql sends the statement again. This client logs in as lib/pq does.
Usage: lib_pq_repeats_committed_statement.py BINARY [control]. The control logs in as libpq does, and expects FATAL.
"""
from cases.sql.harness import SYNC, Connection, Fault, encode_bind, encode_execute, encode_parse, encode_query, run_case
from psycopg.conninfo import conninfo_to_dict

LIB_PQ_PARAMETERS = {"client_encoding": "UTF8", "datestyle": "ISO, MDY", "extra_float_digits": "2"}
INSERT = "INSERT INTO payments VALUES (1)"


def read_last_messages(session):
    """Returns the severity and SQLSTATE of the error, and the kinds of the messages that follow it."""
    messages = []
    try:
        while True:
            messages.append(session.read_message())
    except OSError:
        kinds = [kind for kind, _ in messages]
    index = kinds.index(b"E")
    fields = {field[:1]: field[1:] for field in messages[index][1].decode().split("\0")}
    return fields["S"], fields["C"], kinds[index + 1:]


def check_unknown_outcomes(cluster, is_control):
    parameters = {} if is_control else LIB_PQ_PARAMETERS
    cluster.open_connection().run_query("CREATE TABLE payments (amount int)")
    proxy_options = conninfo_to_dict(cluster.format_dsn("--proxy"))
    sessions = [cluster.open_connection(startup_parameters=parameters),
                Connection(proxy_options | {"startup_parameters": parameters})]
    for session in sessions:
        session.run_query(INSERT)
    cluster.run_local("pause", "storage")
    sessions[0].send_messages(encode_query(INSERT))
    sessions[1].send_messages(encode_parse("", INSERT), encode_bind("", ""), encode_execute(""), SYNC)
    expected = [("FATAL", "08007", []) if is_control else ("ERROR", "08007", [b"Z"])] * len(sessions)
    if (actual := list(map(read_last_messages, sessions))) != expected:
        raise Fault(expected, actual)


run_case(check_unknown_outcomes, settings=["server.commit_timeout=5s", "server.silence_timeout=60s"], proxy_count=1)
