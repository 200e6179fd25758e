"""Compares joins, subqueries, grouping, CTEs, windows and functions with PostgreSQL's.

HEXAD_QUERY_SEEDS=FIRST:COUNT chooses the seeds. With some, PostgreSQL itself fails: see
journal/bugs/postgres_fails_min_with_ties.md.
"""

import os
from pathlib import Path

import psycopg
import pytest

from query_generator import QueryGenerator
from sql_client import SqlClient, create_reference_database
from sql_generator import Statement
from test_sql_differential import ClientPair

FIRST_SEED, SEED_COUNT = map(int, os.environ.get("HEXAD_QUERY_SEEDS", "1:10").split(":"))
QUERIES_PER_SEED = 200


@pytest.fixture
def pair(cluster, postgres):
    with SqlClient(cluster.dsn) as hexad, SqlClient(create_reference_database(postgres.dsn)) as reference:
        reference.execute_checked("SET jit = off")
        yield ClientPair(hexad, reference)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_random_queries_match_postgres(pair, seed):
    generator = QueryGenerator(seed)
    for text in generator.generate_schema():
        assert pair.compare_responses(Statement(text)).sql_state is None
    nonempty_count = 0
    for _ in range(QUERIES_PER_SEED):
        is_write = generator.draw_chance(0.2)
        if is_write:
            pair.compare_responses(Statement("BEGIN"))
        statement = Statement(generator.generate_write()) if is_write else generator.generate_query()
        nonempty_count += bool(pair.compare_responses(statement, is_prepared=generator.draw_chance(0.3)).rows)
        if is_write:
            for name in generator.table_names:
                pair.compare_responses(Statement(f"SELECT * FROM {name}"))
            pair.compare_responses(Statement("ROLLBACK"))
    assert nonempty_count > QUERIES_PER_SEED / 4
    pair.compare_responses(Statement(f"DROP TABLE {', '.join(generator.table_names)}"))


@pytest.mark.parametrize("name", ["sql_query_cases.sql", "sql_function_cases.sql", "evaluation_order_cases.sql"])
def test_listed_statements_match_postgres(pair, name):
    differences = []
    for line in (Path(__file__).parent / name).read_text(encoding="utf-8").splitlines():
        try:
            pair.compare_responses(Statement(line, is_ordered="-- ordered" in line))
        except AssertionError as error:
            differences.append(str(error)[str(error).index("is_prepared"):].split("\nassert")[0])
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("query", [
    "SELECT count(*) FROM generate_series(1, 1000000000000)",
    "SELECT count(*) FROM generate_series(1, 200000) a, generate_series(1, 200000) b WHERE a + b < 0",
    "SELECT 1 FROM generate_series(1, 200000) a WHERE a < ANY (SELECT -b FROM generate_series(1, 200000) b)",
    "SELECT max(s) FROM (SELECT sum(n::float8) OVER (ROWS 200000 PRECEDING) s FROM generate_series(1, 900000) n) w",
    "SELECT count(*) FROM generate_series(1, 200000) a JOIN generate_series(1, 200000) b ON a % 2 = b % 2",
    "SELECT repeat('a', 1000000) ILIKE ANY (ARRAY(SELECT '%b' || n FROM generate_series(1, 100000) n))",
    "SELECT repeat('a', 1000) ~ ANY (ARRAY(SELECT '(a{255}){99}b' || n FROM generate_series(1, 50000) n))",
    # Each row parses an array of 100,000 numbers. When that took quadratic time, the timeout came an hour late.
    "SELECT count(j) FROM (SELECT json_agg(n) OVER () AS j FROM generate_series(1, 100000) n) w",
])
def test_statement_timeout_ends_query_that_reads_no_table(cluster, query):
    with SqlClient(cluster.dsn) as client:
        client.execute_checked("SET statement_timeout = 300")
        assert client.execute_query(query).sql_state == "57014"


@pytest.mark.parametrize("query", [
    f"SELECT {'a, ' * 63}a FROM (SELECT ARRAY(SELECT 1e-999 FROM generate_series(1, 10000)) AS a) x",
    f"COPY (SELECT {'a, ' * 63}a FROM (SELECT ARRAY(SELECT 1e-999 FROM generate_series(1, 10000)) AS a) x) TO STDOUT",
    "SELECT 1, ARRAY(SELECT 1e-999 FROM generate_series(1, n)) FROM unnest(ARRAY[1, 100000]) n",
], ids=["columns", "copy", "second_row"])
def test_oversized_array_output_leaves_the_connection_usable(cluster, query):
    with SqlClient(cluster.dsn) as client:
        response = client.execute_query(query)
        assert response.sql_state == "54000", response.message
        assert client.execute_checked("SELECT 1") == [("1",)]


@pytest.mark.parametrize("condition", [
    "length(nullif(booked, cancelled)::text) = 10", "length(nullif(booked, settled)::text) = 10",
    "length(nullif(cancelled, settled)::text) = 19", "nullif(rate, 0.5)::text = '0.1'",
    "nullif(quantity, total) + 2147483647 > 0", "nullif(quantity, 1.5) / 2 > 0", "scopes IN ('{a}', '{a,b}')",
    "scopes NOT IN ('{a}', '{a,b}')", "quantity < 0 AND scopes IN ('{b}', '{a}')", "(scopes IN ('{a}', '{b}')) IS NULL",
])
@pytest.mark.parametrize("is_pretty", [False, True])
def test_printed_condition_has_the_value_of_the_original(pair, condition, is_pretty):
    hexad = pair.clients[0]
    pair.compare_responses(Statement(
        "BEGIN; CREATE TABLE printed (booked date, cancelled timestamp, settled timestamptz, rate real, "
        "quantity int, total bigint, scopes text[]);"
        "INSERT INTO printed VALUES ('2024-01-02', '2020-01-01', '2021-01-01', 0.1, 1, 2, '{a}');"
        f"ALTER TABLE printed ADD CONSTRAINT printed_check CHECK ({condition}) NOT VALID"))
    (text,), = hexad.execute_checked(
        f"SELECT pg_get_expr(conbin, conrelid, {is_pretty}) FROM pg_constraint WHERE conname = 'printed_check'")
    pair.compare_responses(Statement("SAVEPOINT created"))
    original, printed = (pair.compare_responses(Statement(f"ROLLBACK TO created; SELECT {item} AS result FROM printed"))
                         for item in (condition, text))
    assert printed == original, text
    pair.compare_responses(Statement("ROLLBACK"))


def test_server_side_cursor_of_psycopg(cluster):
    with psycopg.connect(cluster.dsn) as connection, connection.cursor("numbers") as cursor:
        cursor.execute("SELECT n FROM generate_series(1, %s::int) n", [250])
        assert [number for number, in cursor] == list(range(1, 251))
