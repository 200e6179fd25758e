#!/usr/bin/python3
"""After a restart, a SELECT of a mostly NULL enum column returns a corrupt byte stream.

Usage: enum_output_corrupts_reply_stream.py BINARY [control]. The control reads the enum type before the SELECT.
"""
import psycopg

from cases.support.script import print_log
from cases.support.sql_sessions import run_case, start_cluster

WRITER = "server-a1"
ROUND_COUNT = 4
ROW_COUNT = 1000
OTHER_TABLE_COUNT = 300
# The first row with an enum value follows the server's first 32 KiB of output.
FAILED_ID = 300
REFERENCE = "r" * 100
QUERY = "SELECT id, reference, failure FROM payments"


def create_schema(connection):
    # They put the type in a leaf of the catalog that planning does not read.
    for index in range(OTHER_TABLE_COUNT):
        if index == OTHER_TABLE_COUNT // 2:
            connection.execute("CREATE TYPE failure AS ENUM ('declined', 'expired')")
        connection.execute(f"CREATE TABLE other_{index} (id bigserial PRIMARY KEY, name text, amount numeric)")
    connection.execute("CREATE TABLE payments (id int PRIMARY KEY, reference text, failure failure)")
    connection.execute(f"INSERT INTO payments SELECT id, '{REFERENCE}' FROM generate_series(1, {ROW_COUNT}) id")
    connection.execute(f"UPDATE payments SET failure = 'declined' WHERE id = {FAILED_ID}")


def find_fault(binary, is_control):
    expected = [(key, REFERENCE, "declined" if key == FAILED_ID else None) for key in range(1, ROW_COUNT + 1)]
    faults = []
    with start_cluster(binary) as cluster:
        create_schema(cluster.open_connection())
        for _ in range(ROUND_COUNT):
            cluster.run_local("stop", WRITER)
            cluster.run_local("start", WRITER)
            with cluster.open_connection(timeout=60) as connection:
                connection.execute("SELECT count(reference) FROM payments")
                if is_control:
                    connection.execute("SELECT 'declined'::failure")
                try:
                    if connection.execute(QUERY).fetchall() != expected:
                        faults.append("other rows than were stored")
                except psycopg.Error as error:
                    faults.append(" ".join(str(error).split()))
            print_log(f"{len(faults)} faults")
    return f"{len(faults)} of {ROUND_COUNT} queries failed: {faults[0]}" if faults else None


run_case(find_fault)
