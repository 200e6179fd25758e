"""Compares schema changes, sequences and the types beyond the scalars with PostgreSQL's.

HEXAD_SCHEMA_SEEDS=FIRST:COUNT chooses the seeds.
"""

import os
import pathlib

import psycopg
import pytest
from psycopg import pq

from database_checks import check_database
from schema_generator import ForeignKeyGenerator, SchemaChangeGenerator, ValueExpressionGenerator
from sql_client import SqlClient, create_reference_database
from sql_generator import Statement
from test_sql_differential import normalize_response

FIRST_SEED, SEED_COUNT = map(int, os.environ.get("HEXAD_SCHEMA_SEEDS", "1:6").split(":"))
SEEDS = range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
STATEMENTS_PER_SEED = 400
FIRST_USER_OID = 16384
DIRECTORY = pathlib.Path(__file__).parent


def execute_statement(client, statement, is_prepared):
    if is_prepared:
        response = client.execute_prepared(*statement.extract_parameters())
    else:
        response = client.execute_query(statement.get_text())
    # Each server gives its own OIDs to the types that users create.
    response.columns = [(name, min(oid, FIRST_USER_OID), modifier) for name, oid, modifier in response.columns]
    return normalize_response(response, statement)


def compare_responses(clients, statement, is_prepared=False):
    actual, expected = (execute_statement(client, statement, is_prepared) for client in clients)
    print(f"{statement.get_text()}; -- {expected.sql_state or ''}")
    assert actual == expected, f"{is_prepared=}: {statement.get_text()}\n{actual}\n{expected}"
    return expected


@pytest.fixture
def clients(cluster, postgres):
    with SqlClient(cluster.dsn) as hexad, SqlClient(create_reference_database(postgres.dsn)) as reference:
        yield hexad, reference
        for client in hexad, reference:
            client.execute_checked("ROLLBACK; DROP SCHEMA IF EXISTS public CASCADE; CREATE SCHEMA public")


@pytest.mark.parametrize("topic", ["schema_edge", "float_zero", "name_resolution", "foreign_key_order"])
def test_edge_cases_match_postgres(clients, topic):
    for line in (DIRECTORY / f"{topic}_cases.sql").read_text(encoding="utf-8").splitlines():
        compare_responses(clients, Statement(line, is_ordered="ORDER BY" in line))


def test_minimum_of_equal_numerics_is_one_that_a_postgres_plan_returns(clients):
    query = "SELECT min(amount), max(amount) FROM ties"
    compare_responses(clients, Statement("CREATE TABLE ties (id int PRIMARY KEY, amount numeric)"))
    compare_responses(clients, Statement("INSERT INTO ties VALUES (1, 1.0), (2, 1.00), (3, 9.0), (4, 9.00)"))
    compare_responses(clients, Statement("INSERT INTO ties SELECT generate_series(5, 1000), 5"))
    assert compare_responses(clients, Statement(query)).rows == [("1.00", "9.00")]
    compare_responses(clients, Statement("CREATE INDEX ON ties (amount)"))
    hexad, reference = clients
    scan_rows, index_rows = (reference.execute_query(f"SET LOCAL {disabled_plan} = off; {query}").rows
                             for disabled_plan in ("enable_indexscan", "enable_seqscan"))
    assert scan_rows == [("1.00", "9.00")]
    assert hexad.execute_query(query).rows == index_rows == [("1.0", "9.00")]


@pytest.mark.parametrize("seed", SEEDS)
def test_random_schema_changes_match_postgres(cluster, postgres, clients, seed):
    generator = SchemaChangeGenerator(seed)
    for text in generator.list_setup_statements():
        assert compare_responses(clients, Statement(text)).sql_state is None
    success_count = 0
    for _ in range(STATEMENTS_PER_SEED):
        statement, column_types = generator.generate_statement()
        is_schema_change = statement.marked_text.startswith(("ALTER", "CREATE", "DROP"))
        is_rolled_back = is_schema_change and "CONCURRENTLY" not in statement.marked_text \
            and generator.random.random() < 0.15
        if is_rolled_back:
            compare_responses(clients, Statement("BEGIN"))
        response = compare_responses(clients, statement, not is_schema_change and generator.random.random() < 0.5)
        if is_rolled_back:
            compare_responses(clients, Statement("SELECT * FROM t"))
            compare_responses(clients, Statement("ROLLBACK"))
        elif response.sql_state is None:
            generator.column_types = column_types
            success_count += 1
    assert success_count > STATEMENTS_PER_SEED / 3
    check_database(cluster.dsn, create_reference_database(postgres.dsn))


@pytest.mark.parametrize("seed", SEEDS)
def test_random_foreign_key_changes_match_postgres(cluster, postgres, clients, seed):
    generator = ForeignKeyGenerator(seed)
    for text in generator.list_setup_statements():
        assert compare_responses(clients, Statement(text)).sql_state is None
    sql_states = set()
    for index in range(STATEMENTS_PER_SEED):
        statement = generator.generate_statement()
        response = compare_responses(clients, statement, is_prepared=index % 2 == 0 and ";" not in statement.get_text())
        sql_states.add(response.sql_state)
        if response.transaction_status == pq.TransactionStatus.INERROR:
            compare_responses(clients, Statement("ROLLBACK"))
    assert sql_states >= {None, "23503"}
    compare_responses(clients, Statement("COMMIT"))
    check_database(cluster.dsn, create_reference_database(postgres.dsn))


@pytest.mark.parametrize("seed", SEEDS)
def test_random_value_expressions_match_postgres(clients, seed):
    generator = ValueExpressionGenerator(seed)
    compare_responses(clients, Statement("SET TimeZone = 'America/New_York'"))
    compare_responses(clients, Statement(f"SET IntervalStyle = {'iso_8601' if seed % 3 == 0 else 'postgres'}"))
    responses = [compare_responses(clients, generator.generate_statement(), is_prepared=index % 2 == 0)
                 for index in range(STATEMENTS_PER_SEED)]
    assert sum(response.sql_state is None for response in responses) > STATEMENTS_PER_SEED / 2


def test_refusal_of_a_generated_column_names_the_feature(cluster):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="a generated column"):
        cluster.open_connection().execute("CREATE TABLE sums (base int, total int GENERATED ALWAYS AS (base) STORED)")
