"""Compares the system views and the fields of errors with PostgreSQL's."""

import contextlib

import pytest
from psycopg import pq

from sql_client import SqlClient, create_reference_database

VIEWS = ["information_schema.tables", "information_schema.columns", "pg_tables", "pg_indexes", "pg_stat_activity"]
COLUMN_DEFINITIONS = [
    "text DEFAULT 'open'", "text DEFAULT 'it''s \\ here'", "text DEFAULT NULL", "text DEFAULT 5",
    "text DEFAULT 'a' || 'b'", "text DEFAULT current_user", "text DEFAULT current_database()",
    "text DEFAULT 'a'::varchar", "varchar DEFAULT 'a'", "varchar(5) DEFAULT 'a'", "varchar(5) DEFAULT NULL",
    "varchar(5) DEFAULT 'a'::varchar(3)", "char(3) DEFAULT 'EUR'", "char", "bytea DEFAULT '\\x01ff'",
    "uuid DEFAULT 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'", "boolean DEFAULT false", "boolean DEFAULT 't'",
    "boolean DEFAULT (1 < 2 AND 2 NOT IN (3, 4) OR now() IS NOT NULL) NOT NULL",
    "smallint DEFAULT 1", "smallint DEFAULT '1'", "int DEFAULT -1", "int DEFAULT '7'", "int DEFAULT 1.5",
    "int DEFAULT 1 + 2 * 3", "int DEFAULT -(1 + 2)", "int DEFAULT coalesce(NULL, 1)",
    "int DEFAULT CASE WHEN 1 = 2 THEN 3 ELSE 4 END", "bigint DEFAULT 0", "bigint DEFAULT '0'", "bigint DEFAULT -5",
    "bigint DEFAULT 5000000000", "bigint DEFAULT 5000000000 + 1", "bigint DEFAULT 1::bigint", "numeric DEFAULT 0",
    "numeric DEFAULT '0'", "numeric DEFAULT -1.50", "numeric(10, 2) DEFAULT 0.00", "numeric(10, 2) DEFAULT 1 + 0.5",
    "numeric DEFAULT 1.5::numeric(4, 2)", "numeric DEFAULT 1::numeric(4, 2)", "date DEFAULT '2024-01-02'",
    "date DEFAULT current_date", "date DEFAULT current_date + 1", "date DEFAULT now()", "date DEFAULT now()::date",
    "timestamp DEFAULT now()", "timestamp(3) DEFAULT current_timestamp", "timestamp DEFAULT localtimestamp(0)",
    "timestamptz DEFAULT current_timestamp(3)", "timestamptz(0) DEFAULT '2024-01-02 03:04:05+02'",
    "timestamptz DEFAULT clock_timestamp()",
]
ERROR_FIELDS = [pq.DiagnosticField.SQLSTATE, pq.DiagnosticField.SCHEMA_NAME, pq.DiagnosticField.TABLE_NAME,
                pq.DiagnosticField.COLUMN_NAME, pq.DiagnosticField.CONSTRAINT_NAME]


@pytest.fixture
def clients(cluster, postgres):
    with contextlib.ExitStack() as cleanup:
        pair = [cleanup.enter_context(SqlClient(dsn)) for dsn in (cluster.dsn, create_reference_database(postgres.dsn))]
        for client in pair:
            cleanup.callback(client.execute_checked, "DROP TABLE IF EXISTS described")
        yield pair


def list_column_names(client, view):
    return [name for name, _, _ in client.execute_query(f"SELECT * FROM {view} LIMIT 0").columns]


def get_error_fields(client, text, fields):
    result = client.libpq.exec_params(text.encode(), [b"1"] if "$1" in text else [])
    return [result.error_field(field) for field in fields]


@pytest.mark.parametrize("view, name_column", zip(VIEWS, ["table_name", "table_name", "tablename", "tablename"]))
def test_view_rows_match_postgres(clients, view, name_column):
    columns = ", ".join(f"c{index} {definition}" for index, definition in enumerate(COLUMN_DEFINITIONS))
    installation_names = ("table_catalog", "udt_catalog", "tableowner")
    names = [name for name in list_column_names(clients[0], view) if name not in installation_names]
    results = []
    for client in clients:
        client.execute_checked(f"CREATE TABLE described (id int PRIMARY KEY, {columns}, UNIQUE (c0, c1))")
        rows = client.execute_checked(f"SELECT {', '.join(names)} FROM {view} WHERE {name_column} = 'described'")
        results.append(sorted(rows, key=repr))
    assert results[1]
    for actual, expected in zip(*results, strict=True):
        assert dict(zip(names, actual)) == dict(zip(names, expected))


@pytest.mark.parametrize("view", VIEWS)
def test_view_columns_exist_or_are_refused_as_unsupported(clients, view):
    actual_names, expected_names = (list_column_names(client, view) for client in clients)
    if view.startswith("information_schema"):
        assert actual_names == expected_names
    for name in expected_names:
        expected_state = None if name in actual_names else "0A000"
        assert clients[0].execute_query(f"SELECT {name} FROM {view}").sql_state == expected_state, name
    assert clients[0].execute_query(f"SELECT misspelled FROM {view}").sql_state == "42703"


@pytest.mark.parametrize("statement", [
    "INSERT INTO described VALUES (NULL)",
    "INSERT INTO described VALUES (1)",
    "INSERT INTO described VALUES (-1)",
    "UPDATE described SET id = 1",
    "ALTER TABLE described ADD CHECK (id > 1)",
    "ALTER TABLE described ADD UNIQUE (amount)",
    "ALTER TABLE described ADD PRIMARY KEY (amount)",
    "ALTER TABLE described ADD PRIMARY KEY (note)",
    "CREATE UNIQUE INDEX ON described (amount)",
])
def test_constraint_error_fields_match_postgres(clients, statement):
    for client in clients:
        client.execute_checked("CREATE TABLE described (id int NOT NULL UNIQUE CHECK (id > 0), amount int, note text);"
                               "INSERT INTO described VALUES (1, 5), (2, 5)")
    actual, expected = (get_error_fields(client, statement, ERROR_FIELDS) for client in clients)
    assert expected[1] == b"public"
    assert actual == expected


@pytest.mark.parametrize("statement", [
    "SELECT date $1", "SELECT 'é', numeric(5, 1) $1", "SELECT int $1", "SELECT varchar(3) $1", "SELECT text(3) $1",
    "SELECT interval $1", "SELECT interval $1 day", "SELECT interval(3) $1", "SELECT timestamp with time zone $1",
    "SELECT 1 WHERE 1 IN (2, int8 $1)", "SELECT extract($1 FROM now())", "SET application_name = $1",
    "SET TIME ZONE $1", "SET SCHEMA $1", "SET ROLE $1", "SET SESSION AUTHORIZATION $1", "ALTER USER a PASSWORD $1",
    "SELECT $1abc", "SELECT 1abc", "SELECT 1.5e", "SELECT 1e+", "SELECT 0x10", "SELECT ?",
])
def test_syntax_that_only_the_parser_library_accepts_is_refused(clients, statement):
    fields = [pq.DiagnosticField.SQLSTATE, pq.DiagnosticField.STATEMENT_POSITION]
    actual, expected = (get_error_fields(client, statement, fields) for client in clients)
    assert expected[0] == b"42601"
    assert actual == expected
