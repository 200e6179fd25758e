#!/usr/bin/python3
r"""COPY FROM loses or refuses rows that PostgreSQL 15 stores.

- It strips U+FEFF from the first value that COPY TO wrote.
- It refuses what COPY TO wrote for a table without columns.
- In CSV, it drops a last row "\." that has no line ending.

The control has U+FEFF only in a later row, a column, and another last row.
"""
from harness import Fault, encode_message, encode_query, run_case


def copy_out(connection, statement):
    connection.send_messages(encode_query(statement))
    data = b""
    while (message := connection.read_message())[0] != b"Z":
        if message[0] == b"d":
            data += message[1]
    return data


def check_copy(cluster, is_control):
    connection = cluster.open_connection()
    differences = []

    def check_import(table, options, data, expected_rows):
        connection.run_query(f"DELETE FROM {table}")
        connection.send_messages(encode_query(f"COPY {table} FROM STDIN ({options})"), encode_message(b"d", data),
                                 encode_message(b"c"))
        result = connection.read_result(check=False)
        if (rows := connection.run_query(f"SELECT * FROM {table}").rows) != expected_rows:
            differences.append((table, options, data, rows, result.message))

    def check_round_trip(table, options, values):
        connection.run_query(f"DELETE FROM {table}; INSERT INTO {table} {values}")
        expected_rows = connection.run_query(f"SELECT * FROM {table}").rows
        data = copy_out(connection, f"COPY {table} TO STDOUT ({options.replace(' MATCH', '')})")
        check_import(table, options, data, expected_rows)

    connection.run_query("CREATE TABLE notes (body text, id integer PRIMARY KEY); CREATE TABLE patterns (pattern text);"
                         f"CREATE TABLE flags ({'id integer' if is_control else ''})")
    for options in ("FORMAT text", "FORMAT csv", "FORMAT text, HEADER MATCH", "FORMAT csv, HEADER MATCH"):
        for body in ("\ufeffname", "\ufeff", "\ufeff\\N"):
            check_round_trip("notes", options, f"VALUES ('{body}', {3 if is_control else 1}), ('other', 2)")
        check_round_trip("flags", options, "DEFAULT VALUES")
    if not is_control:
        check_import("flags", "FORMAT csv", b'\n""\n', [])
    last_value = "\\x" if is_control else "\\."
    check_import("patterns", "FORMAT csv", f"a\n{last_value}".encode(), [("a",), (last_value,)])
    if differences:
        raise Fault("the rows of each input", ascii(differences))


run_case(check_copy)
