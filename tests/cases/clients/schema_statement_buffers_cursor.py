#!/usr/bin/python3
"""CREATE TABLE or TRUNCATE of another table reads the rest of a suspended table scan into memory, and fails with 53200.

The control runs an INSERT into the other table instead.
"""
import os
import socket
import struct

import harness

ROW_COUNT = 30_000
FETCH_ROW_COUNT = 100
SETTINGS = {"server.work_memory": "16MiB", "server.require_tls": "false"}
SCHEMA_STATEMENTS = ["TRUNCATE staging", "CREATE TABLE IF NOT EXISTS staging (id int)"]


def encode_message(kind, body=b""):
    return kind + struct.pack("!I", len(body) + 4) + body


def encode_fetch(row_limit):
    return encode_message(b"E", b"scan\0" + struct.pack("!I", row_limit)) + encode_message(b"S")


def encode_query(text):
    return encode_message(b"Q", text.encode() + b"\0")


def exchange_messages(stream, request):
    """Sends `request`, and returns the row count and the error, if any, up to ReadyForQuery."""
    stream.write(request)
    stream.flush()
    row_count, error = 0, None
    while True:
        kind, length = struct.unpack("!cI", stream.read(5))
        body = stream.read(length - 4)
        row_count += kind == b"D"
        if kind == b"E":
            error = " ".join(field[1:].decode() for field in body.split(b"\0") if field[:1] in (b"C", b"M"))
        if kind == b"Z":
            return row_count, error


def find_fault(binary, is_control):
    faults = []
    with harness.start_cluster(binary, settings=SETTINGS) as cluster:
        # libpq cannot fetch from a portal, so it only logs in, without TLS.
        connection = cluster.open_connection(sslmode="disable")
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY, note text); CREATE TABLE staging (id int)")
        harness.copy_rows(connection, "entries", ROW_COUNT, lambda index: f"{index}\t{'x' * 1000}\n", 5000)
        with socket.socket(fileno=os.dup(connection.fileno())) as client:
            client.settimeout(60)
            stream = client.makefile("rwb")
            for statement in ["INSERT INTO staging VALUES (1)"] if is_control else SCHEMA_STATEMENTS:
                exchange_messages(stream, encode_query("BEGIN"))
                first_result = exchange_messages(stream, encode_message(b"P", b"\0SELECT * FROM entries\0\0\0")
                                                 + encode_message(b"B", b"scan\0\0" + bytes(6))
                                                 + encode_fetch(FETCH_ROW_COUNT))
                if first_result != (FETCH_ROW_COUNT, None):
                    raise harness.SetupError(f"the first fetch returned {first_result}")
                _, error = exchange_messages(stream, encode_query(statement))
                row_count, _ = exchange_messages(stream, encode_fetch(0))
                exchange_messages(stream, encode_query("ROLLBACK"))
                print(f"{statement}: error {error}, then {row_count} rows")
                if error or row_count != ROW_COUNT - FETCH_ROW_COUNT:
                    faults.append(f"{statement} gave {error}")
    return "; ".join(faults)


harness.run_case(find_fault)
