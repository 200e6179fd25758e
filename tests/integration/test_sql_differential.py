"""Runs the same statements on Hexad and on PostgreSQL, and requires the same responses.

HEXAD_SQL_SEEDS=FIRST:COUNT chooses the seeds. Every fifth also runs through the proxy.
"""

import decimal
import os
from itertools import product

import pytest
from psycopg import pq

from sql_client import SqlClient, create_reference_database
from sql_generator import Statement, StatementGenerator

FIRST_SEED, SEED_COUNT = map(int, os.environ.get("HEXAD_SQL_SEEDS", "1:20").split(":"))
SEEDS = range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
STATEMENTS_PER_SEED = 500
NUMERIC_OID = 1700
CHAR_OID = 1042


def normalize_tie(value, type_oid):
    if value is not None and type_oid == NUMERIC_OID:
        return str(decimal.Decimal(value).normalize())
    return value.rstrip(" ") if value is not None and type_oid == CHAR_OID else value


def normalize_response(response, statement):
    if statement.has_ties:
        types = [type_oid for _, type_oid, _ in response.columns]
        response.rows = [tuple(map(normalize_tie, row, types)) for row in response.rows]
    if "CASE" in statement.marked_text or "coalesce" in statement.marked_text:
        # PostgreSQL reports the type modifier of the branch that is left after constant folding.
        response.columns = [(name, type_oid, None) for name, type_oid, _ in response.columns]
    if not statement.is_ordered:
        response.rows.sort(key=repr)
    if statement.has_row_dependent_error and (response.sql_state or "").startswith(("22", "23")):
        response.sql_state, response.constraint_name = "data or constraint error", None
    return response


class ClientPair:
    def __init__(self, hexad, postgres):
        self.clients = hexad, postgres
        self.history = []

    def compare_responses(self, statement, is_prepared=False):
        if is_prepared:
            responses = [client.execute_prepared(*statement.extract_parameters()) for client in self.clients]
        else:
            responses = [client.execute_query(statement.get_text(), statement.copy_data) for client in self.clients]
        actual, expected = (normalize_response(response, statement) for response in responses)
        schema = "\n".join(text[:500] for text in self.history if text.startswith(("CREATE", "ALTER", "DROP")))
        assert actual == expected, f"{schema}\n{is_prepared=}: {statement.get_text()}\n{actual}\n{expected}"
        if expected.sql_state is None:
            self.history.append(statement.get_text())
        return expected


@pytest.fixture
def pair(cluster, route, postgres):
    with SqlClient(cluster.dsn) as hexad, SqlClient(create_reference_database(postgres.dsn)) as reference:
        yield ClientPair(hexad, reference)


@pytest.mark.parametrize("route, seed", [*product(["direct"], SEEDS), *product(["proxy"], SEEDS[::5])],
                         indirect=["route"])
def test_random_statements_match_postgres(pair, seed):
    generator = StatementGenerator(seed)
    creations = [generator.generate_create_table() for _ in range(2)]
    if seed % 4 == 0:
        creations.append(generator.generate_large_table(row_count=3000))
    drop = Statement(f"DROP TABLE IF EXISTS {', '.join(table.name for table in generator.tables)}")
    for statement in [drop, *creations]:
        response = pair.compare_responses(statement)
        assert response.sql_state is None, response.message

    success_count = 0
    for _ in range(STATEMENTS_PER_SEED):
        has_failed = response.transaction_status == pq.TransactionStatus.INERROR
        statement = generator.generate_recovery() if has_failed else generator.generate_statement()
        is_prepared = not statement.marked_text.startswith("COPY") and generator.draw_chance(0.5)
        response = pair.compare_responses(statement, is_prepared)
        success_count += response.sql_state is None
    assert success_count > STATEMENTS_PER_SEED / 4

    pair.compare_responses(Statement("COMMIT"))
    for table in generator.tables:
        pair.compare_responses(Statement(f"SELECT * FROM {table.name}"))
    pair.compare_responses(drop)


def test_edge_cases_match_postgres(pair):
    path = os.path.join(os.path.dirname(__file__), "sql_edge_cases.sql")
    with open(path, encoding="utf-8") as script:
        for line in script:
            pair.compare_responses(Statement(line.strip(), is_ordered="ORDER BY" in line))


@pytest.mark.parametrize("header", ["a,b\n", '"a","b"\n', "b,a\n", "A,b\n", "a,\n", "a\n", "a,b,c\n", ""])
def test_copy_header_check_matches_postgres(pair, header):
    pair.compare_responses(Statement("DROP TABLE IF EXISTS headed; CREATE TABLE headed (a text, b text)"))
    data = header and header + "1,2\n"
    pair.compare_responses(Statement("COPY headed FROM STDIN (FORMAT csv, HEADER MATCH)", copy_data=data))
    pair.compare_responses(Statement("COPY headed TO STDOUT (HEADER MATCH)"))
    pair.compare_responses(Statement("SELECT * FROM headed"))
