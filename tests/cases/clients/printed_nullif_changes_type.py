#!/usr/bin/python3
"""NULLIF of two types is printed with a cast that changes its result, so a restored check accepts other rows.

The control uses operands of one type.
"""
from cases.clients import harness


def find_fault(binary, is_control):
    with harness.start_cluster(binary) as cluster:
        connection = cluster.open_connection()
        columns = f"booked date, cancelled {'date' if is_control else 'timestamp'}"
        connection.execute(f"CREATE TABLE original ({columns}, CONSTRAINT rule CHECK (length(nullif(booked, "
                           "cancelled)::text) = 10))")
        definition = connection.execute("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname "
                                        "= 'rule'").fetchone()[0]
        connection.execute(f"CREATE TABLE restored ({columns}, {definition})")
        results = [harness.run_statement(connection, f"INSERT INTO {table} VALUES ('2024-01-02', '2020-01-01')")
                   for table in ("original", "restored")]
    return None if results == ["INSERT 0 1"] * 2 else f"expected INSERT 0 1 twice, got {results} with {definition}"


harness.run_case(find_fault)
