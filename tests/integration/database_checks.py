"""Checks the indexes and constraints of a Hexad database against its rows, and that its dump restores."""

import collections
import itertools
import subprocess

import psycopg

from harness.postgres import BINARY_DIRECTORY
from schema_generator import quote_text
from sql_client import SqlClient

RESET_SCHEMA = "DROP SCHEMA IF EXISTS public CASCADE; CREATE SCHEMA public"
LIST_TABLES = "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind = 'r'"
LIST_INDEXES = """
SELECT indexrelid, i.relname, t.relname, indnkeyatts, indisunique, pg_get_expr(indpred, indrelid),
    EXISTS (SELECT 1 FROM pg_constraint WHERE conindid = indexrelid)
FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_class t ON t.oid = indrelid
WHERE t.relnamespace = 'public'::regnamespace AND indisvalid
"""


def fetch_all_rows(client):
    return {table: collections.Counter(client.execute_checked(f"SELECT * FROM {table}"))
            for table, in client.execute_checked(LIST_TABLES)}


def check_index(client, table, keys, predicate):
    """Compares reads of an index, alone and with its rows, with table scans. No plan uses an index for CASE."""
    key_list = ", ".join(keys)
    values = client.execute_checked(f"SELECT {keys[0]} FROM {table} WHERE CASE WHEN {predicate} THEN true END")
    literals = [quote_text(value) for value, in values if value is not None]
    # An index on an expression gives no order, so only the ranges read it.
    conditions = [predicate] + [f"{predicate} AND {keys[0]} {operator} {literal}"
                                for literal in literals[:1] for operator in ("<", ">=")]
    plans = []
    for condition, outputs in itertools.product(conditions, [key_list, "*"]):
        query = f"SELECT {outputs} FROM {table} WHERE {condition} ORDER BY {key_list} LIMIT 1000000"
        plans += client.execute_checked(f"EXPLAIN {query}")
        index_rows = client.execute_checked(query)
        rows = client.execute_checked(f"SELECT {outputs} FROM {table} WHERE CASE WHEN {condition} THEN true END")
        assert collections.Counter(index_rows) == collections.Counter(rows), f"{query}: {index_rows} != {rows}"
    # The planner cannot prove every predicate from its printed form.
    if literals and predicate == "true":
        assert any("Index" in line for line, in plans), f"no plan reads {table} ({key_list}): {plans}"


def check_indexes(client):
    indexes = client.execute_checked(LIST_INDEXES)
    for oid, name, table, key_count, is_unique, predicate, _ in indexes:
        calls = ", ".join(f"pg_get_indexdef({oid}, {position + 1}, false)" for position in range(int(key_count)))
        keys, predicate = client.execute_checked(f"SELECT {calls}")[0], predicate or "true"
        # Otherwise the planner could choose another index with the same first key.
        drops = "".join(f"DROP INDEX {other_name};" for _, other_name, other_table, *_, has_constraint in indexes
                        if other_table == table and other_name != name and has_constraint == "f")
        client.execute_checked(f"BEGIN; {drops}")
        check_index(client, table, keys, predicate)
        if is_unique == "t":
            key_list = ", ".join(keys)
            duplicates = client.execute_checked(
                f"SELECT {key_list} FROM {table} WHERE CASE WHEN {predicate} THEN true END GROUP BY {key_list} "
                "HAVING count(*) > 1")
            assert all(None in key for key in duplicates), f"{name} has duplicates: {duplicates}"
        client.execute_checked("ROLLBACK")


def run_client_program(name, dsn, *arguments, input_text=None):
    result = subprocess.run([BINARY_DIRECTORY / name, "--dbname", dsn, *arguments], input=input_text,
                            capture_output=True, text=True)
    assert result.returncode == 0, f"{name}: {result.stderr}\n{input_text or ''}"
    return result.stdout


def create_restore_database(reference_dsn):
    with SqlClient(reference_dsn) as client:
        if not client.execute_checked("SELECT 1 FROM pg_database WHERE datname = 'restored'"):
            client.execute_checked("CREATE DATABASE restored TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C'")
    return psycopg.conninfo.make_conninfo(reference_dsn, dbname="restored")


def check_database(hexad_dsn, reference_dsn):
    """Requires the rows of the reference, consistent indexes, and a dump that restores on both servers.

    PostgreSQL's restore checks every validated constraint against the rows. Hexad's replaces the database.
    """
    with SqlClient(hexad_dsn) as hexad, SqlClient(reference_dsn) as reference:
        expected_rows = fetch_all_rows(reference)
        assert fetch_all_rows(hexad) == expected_rows
        check_indexes(hexad)
    dump = run_client_program("pg_dump", hexad_dsn, "--no-owner", "--no-privileges", "--exclude-schema=filler",
                              "--clean", "--if-exists")
    for dsn in create_restore_database(reference_dsn), hexad_dsn:
        with SqlClient(dsn) as client:
            client.execute_checked(RESET_SCHEMA)
            run_client_program("psql", dsn, "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--single-transaction", "--file=-",
                               input_text=dump)
            assert fetch_all_rows(client) == expected_rows, dump
