"""Replays each generated script by every execution path, on Hexad and on PostgreSQL, and then checks the database.

HEXAD_PATH_SEEDS=FIRST:COUNT chooses the seeds.
"""

import contextlib
import decimal
import itertools
import os
import re

import pytest

from database_checks import RESET_SCHEMA, check_database
from execution_paths import ExecutionPath, PathClient
from interaction_generator import InteractionGenerator
from query_generator import QueryGenerator
from schema_generator import SchemaChangeGenerator
from sql_client import SqlClient, create_reference_database
from sql_generator import Statement, StatementGenerator

FIRST_SEED, SEED_COUNT = map(int, os.environ.get("HEXAD_PATH_SEEDS", "1:1").split(":"))
SEEDS = range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
TRANSACTION_COUNT = 80
COLD_TRANSACTION_COUNT = 20
# Two rows fill a page, so these are three times the cache of the cold test.
FILLER_ROW_COUNT = 800


def generate_interaction_script(seed, reference_dsn):
    """Like the other functions in SCRIPT_GENERATORS, returns the setup's texts and a list of transactions."""
    generator = InteractionGenerator(seed)
    setup = generator.list_setup_statements()
    return setup, [generator.generate_transaction() for _ in range(2 * TRANSACTION_COUNT)]


def generate_statement_script(seed, reference_dsn):
    generator = StatementGenerator(seed)
    setup = [generator.generate_create_table().get_text() for _ in range(2)]
    prefixes = ("SELECT", "INSERT", "UPDATE", "DELETE", "CREATE", "ALTER", "DROP", "TRUNCATE")
    statements = (item for item in iter(generator.generate_statement, None) if item.marked_text.startswith(prefixes))
    return setup, [[next(statements) for _ in range(generator.random.choice([1, 1, 2, 3]))]
                   for _ in range(TRANSACTION_COUNT)]


def generate_query_script(seed, reference_dsn):
    generator = QueryGenerator(seed)
    setup = list(generator.generate_schema())
    return setup, [[Statement(generator.generate_write()) if generator.draw_chance(0.1) else generator.generate_query()]
                   for _ in range(TRANSACTION_COUNT // 2)]


def generate_schema_script(seed, reference_dsn):
    """The generator has to know which changes succeed, so this runs the script on PostgreSQL."""
    generator = SchemaChangeGenerator(seed)
    setup, transactions = generator.list_setup_statements(), []
    with SqlClient(reference_dsn) as reference:
        reference.execute_checked("; ".join([RESET_SCHEMA, *setup]))
        for _ in range(TRANSACTION_COUNT):
            statement, column_types = generator.generate_statement()
            # DEFERRED_LOCKS needs a transaction block.
            statement.marked_text = statement.marked_text.replace("CONCURRENTLY ", "")
            transactions.append([statement])
            if reference.execute_query(statement.get_text()).sql_state is None:
                generator.column_types = column_types
    return setup, transactions


SCRIPT_GENERATORS = {"interactions": generate_interaction_script, "statements": generate_statement_script,
                     "queries": generate_query_script, "schema": generate_schema_script}


def normalize_tie(value):
    with contextlib.suppress(decimal.InvalidOperation, TypeError):
        return str(decimal.Decimal(value).normalize())
    return value and value.rstrip(" ")


def normalize_results(outcome, statements):
    for statement, (_, rows) in zip(statements, outcome.results):
        if statement.has_ties:
            rows[:] = [tuple(map(normalize_tie, row)) for row in rows]
        if not statement.is_ordered:
            rows.sort(key=repr)


def compare_outcomes(actual, expected, statements, path):
    for outcome in actual, expected:
        normalize_results(outcome, statements)
    if expected.sql_state:
        failed_index = min(len(expected.results), len(statements) - 1)
        if statements[failed_index].has_row_dependent_error:
            for outcome in actual, expected:
                if (outcome.sql_state or "").startswith(("22", "23")):
                    outcome.sql_state = "data or constraint error"
        if path == ExecutionPath.DEFERRED_LOCKS:
            # A later statement may report the error.
            del actual.results[len(expected.results):]
        elif len(actual.results) == len(statements) - 1:
            # A commit's error replaces the last command tag before a Sync.
            del expected.results[len(actual.results):]
    assert actual == expected, f"{[statement.get_text() for statement in statements]}\n{actual}\n{expected}"


def replay_script(hexad_dsn, reference_dsn, script, path, evict_pages=lambda: None):
    setup, transactions = script
    with PathClient.connect_to_dsn(hexad_dsn) as hexad, PathClient.connect_to_dsn(reference_dsn) as reference:
        reference.run_query("SET jit = off")
        for client in hexad, reference:
            client.run_query("; ".join([RESET_SCHEMA, *setup]))
        print(*setup, sep=";\n")
        commit_count = 0
        for statements in transactions:
            evict_pages()
            actual, expected = (client.execute_transaction(statements, path) for client in (hexad, reference))
            print(*(statement.get_text() for statement in statements), f"-- {expected.sql_state or ''}", sep="; ")
            compare_outcomes(actual, expected, statements, path)
            commit_count += expected.sql_state is None
    assert commit_count > len(transactions) / 10
    check_database(hexad_dsn, reference_dsn)


@pytest.mark.parametrize("path", ExecutionPath, ids=lambda path: path.name.lower())
@pytest.mark.parametrize("generator_name", SCRIPT_GENERATORS)
@pytest.mark.parametrize("seed", SEEDS)
def test_script_matches_postgres(cluster, postgres, seed, generator_name, path):
    reference_dsn = create_reference_database(postgres.dsn)
    replay_script(cluster.dsn, reference_dsn, SCRIPT_GENERATORS[generator_name](seed, reference_dsn), path)


@pytest.mark.parametrize("seed", SEEDS)
def test_script_matches_postgres_with_cold_cache(create_cluster, postgres, seed):
    cluster = create_cluster(nodes_per_site=2, replicas=0, cache_size="1MiB",
                             settings={"server.silence_timeout": "25s"})
    writer, reference_dsn = cluster.wait_for_writer(), create_reference_database(postgres.dsn)

    def fetch_read_count():
        return float(re.search(r"^hexad_page_reads_total (\S+)$", cluster.fetch_metrics(writer), re.MULTILINE)[1])

    with SqlClient(cluster.dsn) as client:
        client.execute_checked("CREATE SCHEMA filler; CREATE TABLE filler.pages (id int PRIMARY KEY, padding text)")
        for first_id in range(0, FILLER_ROW_COUNT, 20):
            client.execute_checked("INSERT INTO filler.pages SELECT n, repeat('x', 3000) "
                                   f"FROM generate_series({first_id}, {first_id + 19}) n")

        def evict_pages():
            # The pages of one long scan would only evict each other.
            client.execute_checked(
                f"SELECT sum((SELECT sum(length(padding)) FROM filler.pages WHERE id BETWEEN n AND n + 7)) "
                f"FROM generate_series(0, {FILLER_ROW_COUNT}, 8) n")

        client.execute_checked("CREATE TABLE probe (id int PRIMARY KEY); INSERT INTO probe VALUES (1)")
        for _ in range(3):
            evict_pages()
            read_count = fetch_read_count()
            client.execute_checked("SELECT * FROM probe")
            assert fetch_read_count() > read_count, "evict_pages has left the page of `probe` in the cache"

        for path_index, path in enumerate(ExecutionPath):
            setup, transactions = generate_interaction_script(seed * len(ExecutionPath) + path_index, reference_dsn)
            replay_script(cluster.dsn, reference_dsn, (setup, transactions[:COLD_TRANSACTION_COUNT]), path, evict_pages)


PENDING_CHECK_SETUP = """
CREATE TABLE parents (spare int, id int PRIMARY KEY, amount int); INSERT INTO parents VALUES (0, 1, 0), (0, 2, 0);
CREATE TABLE children (spare int, id int PRIMARY KEY, amount int,
    parent_id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
INSERT INTO children VALUES (0, 1, 0, 1)
"""
VIOLATIONS = ["INSERT INTO children VALUES (0, 2, 0, 9)", "UPDATE children SET parent_id = 9",
              "DELETE FROM parents WHERE id = 1", "UPDATE parents SET id = 3 WHERE id = 1"]
SCHEMA_CHANGES = [
    *(f"ALTER TABLE {table} {action}" for table in ("parents", "children") for action in [
        "DROP spare", "ADD extra serial", "ALTER amount TYPE text", "ALTER id TYPE bigint", "RENAME id TO row_id",
        "RENAME TO renamed", "ADD UNIQUE (amount, id)", "ALTER amount SET NOT NULL"]),
    "ALTER TABLE children DROP CONSTRAINT children_pkey", "ALTER TABLE children ALTER id TYPE int USING id + 10",
    "ALTER TABLE children DROP id", "ALTER TABLE children ALTER parent_id TYPE bigint",
    "ALTER TABLE children RENAME CONSTRAINT children_parent_id_fkey TO renamed", "CREATE INDEX ON children (parent_id)",
    "ALTER TABLE children VALIDATE CONSTRAINT children_parent_id_fkey"]


def test_schema_change_keeps_deferred_checks(cluster):
    """PostgreSQL refuses most of these changes with 55006, so the scripts cannot compare what follows them."""
    with SqlClient(cluster.dsn) as client:
        client.execute_checked(f"{RESET_SCHEMA}; {PENDING_CHECK_SETUP}")
        for violation, schema_change in itertools.product(VIOLATIONS, SCHEMA_CHANGES):
            client.execute_checked(f"BEGIN; {violation}")
            sql_state = client.execute_query(f"{schema_change}; COMMIT").sql_state
            assert sql_state == "23503", f"{violation}; {schema_change}"
            client.execute_checked("ROLLBACK")
