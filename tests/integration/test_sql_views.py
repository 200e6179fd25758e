"""Compares views with PostgreSQL's, also after changes of what they depend on, and after a dump and a restore."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from query_generator import QueryGenerator
from sql_client import SqlClient
from sql_generator import Statement
from test_sql_catalog import run_program
from test_sql_differential import ClientPair
from test_sql_queries import FIRST_SEED, SEED_COUNT

VIEWS_PER_SEED = 30


@pytest.fixture(scope="module")
def dsns(cluster, postgres):
    with SqlClient(postgres.dsn) as client:
        client.execute_checked("CREATE ROLE hexad LOGIN SUPERUSER")
        client.execute_checked("CREATE DATABASE views TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C'")
        client.execute_checked("ALTER DATABASE views SET TimeZone = 'UTC'")
        client.execute_checked("ALTER DATABASE views SET jit = off")
        yield cluster.dsn, psycopg.conninfo.make_conninfo(postgres.dsn, dbname="views", user="hexad")
        client.execute_checked("DROP DATABASE views WITH (FORCE)")
        client.execute_checked("DROP ROLE hexad")


@pytest.fixture
def clients(dsns):
    with SqlClient(dsns[0]) as hexad, SqlClient(dsns[1]) as reference:
        yield hexad, reference
        for client in (hexad, reference):
            client.execute_checked("RESET ROLE; DROP SCHEMA public CASCADE; CREATE SCHEMA public;"
                                   "GRANT USAGE ON SCHEMA public TO PUBLIC")


def exchange_databases(dsns, directory):
    """Restores the dump of each database into the other."""
    for index, dsn in enumerate(dsns):
        run_program("pg_dump", "-Fc", "-f", directory / str(index), "-d", dsn)
    for index, dsn in enumerate(reversed(dsns)):
        run_program("pg_restore", "--clean", "--exit-on-error", "-d", dsn, directory / str(index))


def test_listed_statements_match_postgres(dsns, clients, tmp_path):
    pair = ClientPair(*clients)
    for line in (Path(__file__).parent / "view_cases.sql").read_text().splitlines():
        if line == "RESTORE DUMPS":
            exchange_databases(dsns, tmp_path)
        elif line == "READ VIEWS":
            views = pair.compare_responses(Statement(
                "SELECT oid::regclass FROM pg_class WHERE relkind = 'v' "
                "AND relnamespace::regnamespace::text IN ('public', 'archive')")).rows
            for name, in views:
                for is_prepared in (False, True):
                    pair.compare_responses(Statement(f"SELECT * FROM {name}"), is_prepared)
        else:
            pair.compare_responses(Statement(line))


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_random_views_keep_their_rows(clients, seed):
    pair, generator = ClientPair(*clients), QueryGenerator(seed)
    for text in generator.generate_schema():
        pair.compare_responses(Statement(text))
    responses = {}
    for index in range(VIEWS_PER_SEED):
        definition = generator.generate_query().get_text()
        if pair.compare_responses(Statement(f"CREATE VIEW view_{index} AS {definition}")).sql_state is None:
            responses[f"view_{index}"] = pair.compare_responses(Statement(f"SELECT * FROM view_{index}"))
    assert sum(bool(response.rows) for response in responses.values()) > VIEWS_PER_SEED / 4
    for table in generator.table_names:
        # Each column takes the name of the previous one, and a new column takes that of the last.
        names = [name for name, _, _ in clients[1].execute_query(f"SELECT * FROM {table}").columns]
        changes = [f"RENAME {old_name} TO {new_name}" for old_name, new_name in zip(names, ["renamed", *names])]
        for change in (*changes, f"ADD {names[-1]} bytea", f"RENAME TO old_{table}"):
            assert pair.compare_responses(Statement(f"ALTER TABLE {table} {change}")).sql_state is None
    for view, response in responses.items():
        assert pair.compare_responses(Statement(f"SELECT * FROM {view}")) == response
        actual, expected = (client.execute_checked(f"SELECT pg_get_viewdef('{view}')")[0][0] for client in clients)
        assert pair.compare_responses(Statement(actual)).rows == response.rows
        pair.compare_responses(Statement(expected))


@pytest.fixture
def ledger(clients):
    pair = ClientPair(*clients)
    pair.compare_responses(Statement(
        "CREATE TABLE entries (id int PRIMARY KEY, amount int); INSERT INTO entries VALUES (1, 5), (2, -5);"
        "CREATE VIEW credits AS SELECT * FROM entries WHERE amount > 0"))
    return pair


@pytest.mark.parametrize("statement", [
    "INSERT INTO credits VALUES (3, 1)", "UPDATE credits SET amount = 1", "DELETE FROM credits USING entries e",
    "COPY credits FROM STDIN", "SELECT * FROM credits FOR UPDATE", "SELECT 1; LOCK credits",
    "CREATE VIEW other AS SELECT * FROM entries WITH CHECK OPTION", "CREATE TEMPORARY VIEW other AS SELECT 1",
    "CREATE VIEW other WITH (security_barrier) AS SELECT 1", "CREATE VIEW other AS TABLE entries",
    "CREATE RECURSIVE VIEW other (n) AS SELECT 1", "CREATE VIEW other AS SELECT * FROM entries FOR UPDATE",
    "CREATE VIEW other AS SELECT a FROM (entries JOIN credits USING (id)) j (a)",
])
def test_unsupported_use_is_refused(clients, ledger, statement):
    assert clients[0].execute_query(statement).sql_state == "0A000"


@pytest.mark.parametrize("literal", ["2024-01-01", "2024-01-01 00:30", "2024-01-01 00:30+05", "2024-07-01 23:59:59.5"])
def test_literal_with_several_types_keeps_its_values_in_other_time_zones(clients, literal):
    pair = ClientPair(*clients)
    pair.compare_responses(Statement(
        "SET TimeZone = 'Europe/Berlin'; CREATE TABLE moments (day date, local_time timestamp, instant timestamptz);"
        f"INSERT INTO moments VALUES ('{literal}', '{literal}', '{literal}')"))
    assert pair.compare_responses(Statement(
        f"CREATE VIEW matches AS SELECT '{literal}' BETWEEN day AND instant AS a, '{literal}' BETWEEN instant AND "
        f"local_time AS b, '{literal}' IN (day, instant + interval '1 day') AS c FROM moments")).sql_state is None
    for zone in ("Europe/Berlin", "America/New_York", "Asia/Tokyo"):
        pair.compare_responses(Statement(f"SET TimeZone = '{zone}'"))
        (definition,), = clients[0].execute_checked("SELECT pg_get_viewdef('matches')")
        for query in ("SELECT * FROM matches", definition):
            assert pair.compare_responses(Statement(query)).rows == [("t", "t", "t")]


@pytest.mark.parametrize("condition", ["'open' IN (state, note)", "'open' BETWEEN note AND state",
                                       "'open' IN (state, phase)", "'{open}' IN (ARRAY[state], ARRAY[note])"])
def test_literal_that_is_a_label_and_another_type_keeps_its_values(clients, condition):
    pair = ClientPair(*clients)
    for text in ("CREATE TYPE state AS ENUM ('new', 'open', 'paid'); CREATE TYPE phase AS ENUM ('open', 'closed')",
                 "CREATE TABLE bills (id int, state state, phase phase, note text)",
                 "INSERT INTO bills VALUES (1, 'open', 'closed', 'a'), (2, 'paid', 'open', 'open'), "
                 "(3, 'new', 'closed', 'z')",
                 f"CREATE VIEW open_bills AS SELECT id FROM bills WHERE {condition}",
                 "ALTER TYPE state RENAME VALUE 'paid' TO 'settled'"):
        assert pair.compare_responses(Statement(text)).sql_state is None
    assert clients[0].execute_query("ALTER TYPE state RENAME VALUE 'open' TO 'due'").sql_state == "0A000"
    assert pair.compare_responses(Statement("SELECT * FROM open_bills")).rows == [("1",), ("2",)]
    for text in ("DROP VIEW open_bills", "ALTER TYPE state RENAME VALUE 'open' TO 'due'"):
        assert pair.compare_responses(Statement(text)).sql_state is None


def test_prepared_statement_follows_replacements(ledger):
    query = Statement("SELECT * FROM credits")
    for change in ("CREATE OR REPLACE VIEW credits AS SELECT * FROM entries WHERE amount < 0",
                   "DROP VIEW credits; CREATE TABLE credits (id int, amount int)",
                   "DROP TABLE credits; CREATE VIEW credits AS SELECT * FROM entries", "TRUNCATE entries"):
        ledger.compare_responses(query, is_prepared=True)
        assert ledger.compare_responses(Statement(change)).sql_state is None
    assert ledger.compare_responses(query, is_prepared=True).rows == []


def test_reader_waits_for_rename_of_table(dsns, clients, ledger):
    with SqlClient(dsns[0]) as reader:
        clients[0].execute_checked("BEGIN; ALTER TABLE entries RENAME TO journal; CREATE TABLE entries (id int)")
        reader.send_query("SELECT * FROM credits")
        assert not reader.wait_for_response(0.2)
        clients[0].execute_checked("COMMIT")
        assert reader.receive_response().rows == [("1", "5")]


def test_readers_follow_concurrent_renames(dsns, clients, ledger):
    def rename_table():
        for old_name, new_name in [("entries", "journal"), ("journal", "entries")] * 200:
            clients[0].execute_checked(f"ALTER TABLE {old_name} RENAME TO {new_name}")

    with SqlClient(dsns[0]) as reader, ThreadPoolExecutor(1) as executor:
        renames = executor.submit(rename_table)
        while not renames.done():
            assert reader.execute_checked("SELECT * FROM credits") == [("1", "5")]
        renames.result()


def test_drop_of_table_waits_for_new_view(dsns, clients):
    with SqlClient(dsns[0]) as dropper:
        clients[0].execute_checked("CREATE TABLE notes (id int)")
        clients[0].execute_checked("BEGIN; CREATE VIEW all_notes AS SELECT * FROM notes")
        dropper.send_query("DROP TABLE notes")
        assert not dropper.wait_for_response(0.2)
        clients[0].execute_checked("COMMIT")
        assert dropper.receive_response().sql_state == "2BP01"


def test_view_reads_with_privileges_of_its_owner(ledger):
    ledger.compare_responses(Statement(
        "CREATE ROLE clerk; CREATE ROLE analyst; CREATE VIEW total AS SELECT sum(amount) FROM credits"))
    sql_states = set()
    for change in ("GRANT SELECT ON total TO clerk", "ALTER VIEW credits OWNER TO analyst",
                   "GRANT SELECT ON entries TO analyst", "ALTER TABLE total OWNER TO clerk",
                   "GRANT SELECT ON credits TO clerk", "REVOKE SELECT ON entries FROM analyst",
                   "GRANT SELECT ON entries TO clerk"):
        ledger.compare_responses(Statement(f"{change}; SET ROLE clerk"))
        for name in ("total", "credits", "entries", "total, entries"):
            sql_states.add(ledger.compare_responses(Statement(f"SELECT * FROM {name}"), is_prepared=True).sql_state)
        for probe in ("DROP VIEW credits", "CREATE OR REPLACE VIEW credits AS SELECT * FROM entries"):
            assert ledger.compare_responses(Statement(probe)).sql_state == "42501"
        ledger.compare_responses(Statement("RESET ROLE"))
    assert sql_states == {None, "42501"}
    ledger.compare_responses(Statement("DROP VIEW total, credits; REVOKE ALL ON entries FROM clerk"))
    assert ledger.compare_responses(Statement("DROP ROLE clerk, analyst")).sql_state is None


def test_psql_describes_view_as_on_postgres(dsns, ledger):
    actual, expected = (run_program("psql", "-XAq", "-c", r"\dv", "-c", r"\d+ credits", "-d", dsn) for dsn in dsns)
    definition = " SELECT entries.id, entries.amount FROM entries WHERE amount > 0;"
    assert actual == re.sub(r" SELECT .*;", definition, expected, flags=re.DOTALL)
