"""A query string that PostgreSQL runs whole is either run whole or refused before its first COMMIT."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from sql_client import SqlClient, create_reference_database

SETUP = """
DROP TABLE IF EXISTS accounts, entries;
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE INDEX accounts_balance ON accounts (balance);
INSERT INTO accounts VALUES (1, 100)
"""
PAYMENT = "BEGIN; UPDATE accounts SET balance = balance - 10; COMMIT"
READ_BALANCE = "SELECT balance FROM accounts"
CREATE_ENTRIES = "CREATE TABLE entries (id int PRIMARY KEY, note text)"
UNSUPPORTED = [
    "SELECT current_setting('work_mem')",
    "SELECT ctid, xmin FROM accounts",
    "ALTER TABLE accounts ADD COLUMN note xml",
    "ALTER TABLE accounts ADD CHECK (hashint4(balance) IS NOT NULL)",
    "ALTER TABLE accounts ADD UNIQUE (balance) DEFERRABLE",
    "CREATE TABLE entries (body xml)",
    "CREATE TABLE entries (id int GENERATED ALWAYS AS (1) STORED)",
    "CREATE TABLE entries (id int DEFAULT hashint4(1))",
    "CREATE TABLE entries (id int, EXCLUDE (id WITH =))",
    "CREATE TEMPORARY TABLE scratch (id int)",
    "CREATE INDEX ON accounts (balance) WHERE hashint4(balance) > 0",
    "CREATE INDEX ON accounts USING hash (balance)",
    "ANALYZE pg_statistic",
    "SELECT hashint4(id) FROM accounts a JOIN accounts b USING (id)",
    "SELECT balance FROM accounts GROUP BY CUBE (balance)",
    "SELECT hashint4(balance) FROM accounts",
    "SELECT * FROM accounts TABLESAMPLE SYSTEM (1)",
    "SELECT '::1'::inet",
    "UPDATE accounts SET balance = (SELECT hashint4(1))",
    "DELETE FROM accounts WHERE hashint4(id) = 2",
    "INSERT INTO accounts SELECT 2, hashint4(0)",
    "COPY accounts TO STDOUT (FORMAT csv, FORCE_QUOTE *)",
    "BEGIN ISOLATION LEVEL SERIALIZABLE; COMMIT",
    "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
    "SET client_encoding = 'LATIN1'",
    "SET SESSION AUTHORIZATION pg_monitor",
    f"{CREATE_ENTRIES}; SELECT hashbpchar(note) FROM entries",
    f"{CREATE_ENTRIES}; COMMIT; ALTER TABLE entries ADD CHECK (hashbpchar(note) > 0)",
    f"{CREATE_ENTRIES}; DROP TABLE entries; CREATE TABLE entries (body xml)",
    "BEGIN; DROP TABLE accounts; ROLLBACK; SELECT hashint4(balance) FROM accounts",
    "BEGIN; SAVEPOINT s; DROP TABLE accounts; ROLLBACK TO s; COMMIT; SELECT hashint4(balance) FROM accounts",
]
SUPPORTED = [
    f"{CREATE_ENTRIES}; INSERT INTO entries VALUES (1, 'a') ON CONFLICT (id) DO NOTHING; SELECT * FROM entries",
    f"{CREATE_ENTRIES}; CREATE INDEX ON entries (note); ALTER TABLE entries ADD CHECK (id > 0); TRUNCATE entries",
    "CREATE TABLE IF NOT EXISTS accounts (body xml)",
    f"{CREATE_ENTRIES}; DROP TABLE entries; CREATE TABLE entries (entries int); SELECT entries FROM entries",
    "BEGIN ISOLATION LEVEL REPEATABLE READ; SHOW transaction_isolation; COMMIT",
    "SELECT current_setting('TimeZone'); SET TimeZone = 'Asia/Tokyo'",
    "SELECT nothing FROM accounts",
    "SELECT * FROM nothing",
    "SELECT 1 / 0",
    "SET lock_timeout = 'x'",
]


@pytest.fixture
def clients(cluster, postgres):
    with SqlClient(cluster.dsn) as hexad, SqlClient(create_reference_database(postgres.dsn)) as reference:
        for client in (hexad, reference):
            client.execute_checked(SETUP)
        yield hexad, reference


@pytest.mark.parametrize("text", UNSUPPORTED)
def test_unsupported_statement_after_commit_refuses_the_whole_string(clients, text):
    hexad, reference = clients
    reference.execute_checked(f"{PAYMENT}; {text}")
    assert hexad.execute_query(f"{PAYMENT}; {text}").sql_state == "0A000"
    assert hexad.execute_checked(READ_BALANCE) == [("100",)]


def test_table_that_precedes_the_commit_is_known(clients):
    hexad, _ = clients
    response = hexad.execute_query(f"{CREATE_ENTRIES}; {PAYMENT}; SELECT hashbpchar(note) FROM entries")
    assert response.sql_state == "0A000"
    assert hexad.execute_query("SELECT * FROM entries").sql_state == "42P01"


@pytest.mark.parametrize("text", SUPPORTED)
def test_other_strings_match_postgres(clients, text):
    hexad, reference = clients
    for query in (f"{PAYMENT}; {text}", READ_BALANCE, "SHOW TimeZone"):
        assert hexad.execute_query(query) == reference.execute_query(query)


def test_concurrent_build_that_leaves_an_invalid_index_invites_no_retry(cluster, clients):
    """With IF NOT EXISTS, a retry would succeed and keep that index."""
    builder, _ = clients
    builder.execute_checked("INSERT INTO accounts SELECT n, n FROM generate_series(2, 100000) n")
    select_validity = "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('by_id')"
    with SqlClient(cluster.dsn) as holder, ThreadPoolExecutor() as executor:
        builder.execute_checked("SET lock_timeout = '1s'")
        # Repeats until `holder` gets its lock between two steps of a build.
        for _ in range(20):
            builder.execute_checked("DROP INDEX IF EXISTS by_id")
            build = executor.submit(builder.execute_query, "CREATE INDEX CONCURRENTLY by_id ON accounts (id)")
            while not build.done() and not holder.execute_checked(select_validity):
                pass
            holder.execute_checked("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1")
            sql_state = build.result().sql_state
            holder.execute_checked("ROLLBACK")
            if sql_state:
                break
        assert (sql_state, holder.execute_checked(select_validity)) == ("25000", [("f",)])
