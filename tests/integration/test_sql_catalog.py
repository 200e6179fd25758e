"""Requires pg_catalog, psql and pg_dump to show one schema as they do on PostgreSQL."""

import re
import subprocess

import psycopg
import pytest

from sql_client import SqlClient

SCHEMA = r"""
CREATE SCHEMA "Billing";
CREATE TYPE state AS ENUM ('pending', 'it''s posted');
ALTER TYPE state ADD VALUE 'new' BEFORE 'pending';
CREATE SEQUENCE zeta AS integer START 10 INCREMENT 5 MAXVALUE 1000 CYCLE;
CREATE TABLE accounts (
  id bigserial PRIMARY KEY, obsolete int, name varchar(20) NOT NULL UNIQUE CHECK (name <> '' AND name ~ '^[a-z]'),
  currency char(3) DEFAULT 'USD' CHECK (currency IN ('USD', 'EUR')), kind varchar(5) CHECK (kind NOT IN ('a', 'b')),
  balance numeric(18, 2) DEFAULT 0 CHECK ((balance + 1) * 2 - (3 - id) >= -5 OR NOT (balance IS NULL OR id = 1)),
  number int DEFAULT nextval('zeta'), tags text[] DEFAULT '{}', metadata jsonb DEFAULT '{"a": 1}', ratio float8,
  token uuid DEFAULT gen_random_uuid(), opened timestamptz DEFAULT now() + interval '1 day', due time(3));
ALTER TABLE accounts DROP COLUMN obsolete;
CREATE TABLE "Billing"."order" (
  id int GENERATED ALWAYS AS IDENTITY (START 7), "Line" smallint, state state DEFAULT 'pending', states state[],
  note text CHECK (char_length(note) BETWEEN 1 AND 9 OR coalesce(note, '') = ANY (ARRAY['x', upper('y')])),
  CONSTRAINT "order key" PRIMARY KEY ("Line", id), UNIQUE NULLS NOT DISTINCT (note) INCLUDE (state));
ALTER TABLE accounts ADD CONSTRAINT recent CHECK (opened::date > '2020-01-01') NOT VALID;
CREATE UNIQUE INDEX open_orders ON "Billing"."order" (id DESC, note NULLS FIRST) WHERE state = 'pending';
CREATE INDEX by_name ON accounts (lower(name), (balance * 2), name varchar_pattern_ops) INCLUDE (id);
CREATE INDEX by_brand ON accounts ((metadata ->> 'brand'));
COMMENT ON TABLE accounts IS 'chart';
COMMENT ON COLUMN accounts.balance IS 'major units';
COMMENT ON INDEX by_name IS 'search';
COMMENT ON CONSTRAINT recent ON accounts IS 'since 2020';
COMMENT ON TYPE state IS 'of an order';
INSERT INTO accounts (name, token, opened, tags) VALUES ('cash', NULL, '2024-01-02', '{a,"b c"}');
INSERT INTO "Billing"."order" ("Line", states) VALUES (1, '{new,NULL}');
"""
USER_RELATIONS = "(SELECT oid FROM pg_class WHERE relnamespace::regnamespace::text IN ('public', '\"Billing\"'))"
QUERIES = [
    f"SELECT oid::regclass, relkind, relhasindex, relchecks, pg_table_is_visible(oid), obj_description(oid, 'pg_class')"
    f" FROM pg_class WHERE oid IN {USER_RELATIONS}",
    "SELECT attrelid::regclass, attname, attnum, format_type(atttypid, atttypmod), attnotnull, atthasdef, attidentity, "
    "attlen, attbyval, attalign, attstorage, attcollation, attndims, col_description(attrelid, attnum) "
    f"FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE c.oid IN {USER_RELATIONS} AND relkind <> 'i' "
    "AND attnum > 0 AND NOT attisdropped",
    "SELECT indexrelid::regclass, indkey, indoption, indisunique, indisprimary, indnatts, indnkeyatts, indcollation, "
    "pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid, true), pg_get_indexdef(indexrelid, 2, false), "
    "(SELECT opcname FROM pg_opclass WHERE oid = indclass[indnkeyatts - 1]) "
    f"FROM pg_index WHERE indrelid IN {USER_RELATIONS}",
    "SELECT conname, contype, conkey, conindid::regclass, convalidated, pg_get_constraintdef(oid), "
    f"pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid IN {USER_RELATIONS}",
    "SELECT typname, oid, typlen, typbyval, typtype, typcategory, typispreferred, typarray, typalign, typstorage, "
    "typinput::text, typsend::text, typdelim FROM pg_type WHERE typname = ANY "
    "('{bool,int2,int8,_int8,numeric,text,_varchar,bpchar,uuid,date,timestamptz,interval,jsonb,bytea,float4,oid}')",
    "SELECT enumtypid::regtype, array_agg(enumlabel ORDER BY enumsortorder) FROM pg_enum GROUP BY 1",
    "SELECT schemaname, sequencename, data_type, start_value, increment_by, cycle, last_value FROM pg_sequences",
    "SELECT table_name, column_name, ordinal_position, column_default, data_type, udt_name, udt_schema, is_identity, "
    "identity_start, datetime_precision FROM information_schema.columns WHERE table_schema IN ('public', 'Billing')",
    "SELECT constraint_name, table_name, constraint_type, column_name, ordinal_position "
    "FROM information_schema.table_constraints JOIN information_schema.key_column_usage k "
    "USING (constraint_name, table_name) WHERE k.table_schema IN ('public', 'Billing')",
    "SELECT to_regclass('absent'), to_regclass('pg_class')::oid, to_regtype('state'), current_schemas(true), "
    "format_type(1042, -1), format_type(1042, NULL), pg_typeof(1.5), pg_size_pretty(123456789::bigint), "
    "(SELECT count(*) FROM pg_get_keywords() WHERE catcode = 'R')",
]


def run_program(*command, input_text=None):
    result = subprocess.run(command, input=input_text, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout


def run_script(dsn, script):
    return run_program("psql", "-XAq", "-v", "ON_ERROR_STOP=1", "-d", dsn, input_text=script)


def dump_database(dsn, *options):
    dump = run_program("pg_dump", *options, "-d", dsn)
    return re.sub(r"^(-- Dumped from|\\(un)?restrict).*\n", "", dump, flags=re.MULTILINE)


@pytest.fixture(scope="module")
def reference_dsn(postgres):
    with SqlClient(postgres.dsn) as client:
        client.execute_checked("CREATE ROLE hexad LOGIN")
        client.execute_checked("CREATE DATABASE catalog OWNER hexad")
        client.execute_checked("ALTER DATABASE catalog SET TimeZone = 'UTC'")
        yield psycopg.conninfo.make_conninfo(postgres.dsn, dbname="catalog", user="hexad")
        client.execute_checked("DROP DATABASE catalog WITH (FORCE)")
        client.execute_checked("DROP ROLE hexad")


@pytest.fixture(scope="module")
def dsns(cluster, reference_dsn):
    for dsn in (cluster.dsn, reference_dsn):
        run_script(dsn, SCHEMA)
    return cluster.dsn, reference_dsn


@pytest.mark.parametrize("query", QUERIES, ids=range(len(QUERIES)))
def test_catalog_rows_match_postgres(dsns, query):
    with SqlClient(dsns[0]) as hexad, SqlClient(dsns[1]) as reference:
        actual, expected = (sorted(client.execute_checked(query), key=repr) for client in (hexad, reference))
    assert expected
    assert actual == expected


@pytest.mark.parametrize("command", [
    r"\d", r"\d+ accounts", r'\d "Billing".order', r"\d zeta", r"\d accounts_id_seq", r"\d accounts_pkey", r"\di",
    r"\dT+", r"\dn", r"\dp", r"\dv", r"\df",
])
def test_psql_describes_as_on_postgres(dsns, command):
    assert run_script(dsns[0], command) == run_script(dsns[1], command)


def test_result_columns_name_their_table(dsns):
    with SqlClient(dsns[0]) as client:
        result = client.libpq.exec_(b"SELECT name, id + 1, z.last_value FROM accounts, (SELECT 1 AS last_value) z")
        table_oid = int(client.execute_checked("SELECT 'accounts'::regclass::oid")[0][0])
    assert [(result.ftable(index), result.ftablecol(index)) for index in range(3)] == [(table_oid, 3), (0, 0), (0, 0)]


@pytest.mark.parametrize("options", [[], ["--column-inserts"]])
def test_dump_matches_postgres(dsns, options):
    assert dump_database(dsns[0], *options) == dump_database(dsns[1], *options)


def test_database_moves_from_postgres_and_back(dsns, tmp_path):
    for source, target in (dsns[::-1], dsns):
        run_program("pg_dump", "-Fc", "-f", tmp_path / "archive", "-d", source)
        run_program("pg_restore", "--clean", "--exit-on-error", "-d", target, tmp_path / "archive")
    # Restoring respells some constraints, also on PostgreSQL, and the copy there has been restored twice.
    run_program("pg_dump", "-Fc", "-f", tmp_path / "archive", "-d", dsns[1])
    run_program("pg_restore", "--clean", "--exit-on-error", "-d", dsns[0], tmp_path / "archive")
    assert "1\tcash\tUSD" in dump_database(dsns[0])
    assert dump_database(dsns[0]) == dump_database(dsns[1])
