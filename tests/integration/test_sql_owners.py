"""With random owners and grants, Hexad permits no statement that PostgreSQL refuses. Grants follow identities."""

import os
import random

import psycopg
import pytest

from sql_client import SqlClient

ROLES = ["clerk", "manager", "builder"]
ROUND_COUNT = int(os.environ.get("HEXAD_PRIVILEGE_ROUNDS", 30))
# The foreign key is never checked, because PostgreSQL also refuses that if the owner has lost its own privileges.
SCHEMA = """
CREATE SCHEMA books; CREATE SCHEMA kinds; CREATE SCHEMA spare;
CREATE TYPE kinds.state AS ENUM ('open', 'paid'); CREATE TYPE books.unused AS ENUM ('a');
CREATE SEQUENCE books.tickets;
CREATE TABLE books.accounts (id int PRIMARY KEY, balance int CONSTRAINT positive CHECK (balance >= 0));
CREATE TABLE books.entries (id serial, account int REFERENCES books.accounts INITIALLY DEFERRED, state kinds.state);
CREATE TABLE notes (id int NOT NULL, body text); CREATE UNIQUE INDEX by_id ON notes (id);
CREATE VIEW open_entries AS SELECT id, 'books.tickets'::regclass IS NULL AS is_absent FROM books.entries
    WHERE state = 'open'::kinds.state;
CREATE VIEW books.balances AS SELECT sum(balance) FROM books.accounts;
INSERT INTO books.accounts VALUES (1, 10); INSERT INTO books.entries (account, state) VALUES (1, 'open');
"""
OWNED_OBJECTS = ["TABLE books.accounts", "TABLE books.entries", "TABLE notes", "VIEW open_entries",
                 "VIEW books.balances", "SEQUENCE books.tickets", "TYPE kinds.state", "TYPE books.unused",
                 "SCHEMA books", "SCHEMA kinds", "SCHEMA spare"]
TABLE_PRIVILEGES = ["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "ALL"]
PRIVILEGES = {
    **{name: TABLE_PRIVILEGES for name in ("books.accounts", "books.entries", "notes")},
    **{name: ["SELECT"] for name in ("open_entries", "books.balances")},
    **{f"SEQUENCE books.{name}": ["USAGE", "SELECT", "UPDATE"] for name in ("tickets", "entries_id_seq")},
    **{f"SCHEMA {name}": ["USAGE", "USAGE", "CREATE", "ALL"] for name in ("books", "kinds", "spare", "public")},
}
# Each runs in a transaction that is rolled back.
PROBES = [
    *(f"ALTER {name} OWNER TO {role}" for name in OWNED_OBJECTS for role in ROLES[:2]),
    *(f"ALTER {name} RENAME TO renamed" for name in [*OWNED_OBJECTS, "INDEX by_id"]),
    *(f"ALTER {name} SET SCHEMA spare" for name in OWNED_OBJECTS if not name.startswith("SCHEMA")),
    *(f"COMMENT ON {name} IS 'x'" for name in [*OWNED_OBJECTS, "INDEX by_id", "COLUMN books.entries.id"]),
    *(f"DROP {name} CASCADE" for name in [*OWNED_OBJECTS, "INDEX by_id"]),
    *(f"SELECT count(*) FROM {name}" for name in ["books.accounts", "open_entries", "books.balances", "books.tickets"]),
    "SELECT 'open'::kinds.state::text", "SELECT '{open}'::kinds.state[]::text", "SELECT 'kinds.state'::regtype::text",
    "SELECT 'books.accounts'::regclass::text", "SELECT to_regclass('books.tickets')::text",
    "SELECT 'books.accounts_pkey'::text::regclass::text", "SELECT pg_get_serial_sequence('books.entries', 'id')",
    "SELECT nextval('books.tickets') > 0", "SELECT setval('books.tickets', 5)", "SELECT lastval() > 0",
    "INSERT INTO books.entries (account) VALUES (1)", "INSERT INTO books.entries VALUES (9, 1, 'paid')",
    "UPDATE books.entries SET state = 'paid'", "UPDATE books.accounts SET id = 1", "DELETE FROM books.accounts",
    "WITH d AS (DELETE FROM notes RETURNING *) SELECT count(*) FROM d", "TRUNCATE books.entries RESTART IDENTITY",
    "TRUNCATE books.accounts CASCADE", "LOCK books.accounts", "COPY notes TO STDOUT", "COPY notes FROM STDIN",
    "EXPLAIN SELECT FROM books.accounts", "EXPLAIN DELETE FROM notes",
    "CREATE TABLE spare.t (state kinds.state)", "CREATE TABLE spare.t (id int REFERENCES books.accounts)",
    "CREATE TABLE spare.t (id int PRIMARY KEY)", "CREATE TABLE spare.t (id serial)",
    "CREATE TABLE spare.t (id bigint DEFAULT nextval('books.tickets'))", "CREATE TYPE spare.t AS ENUM ()",
    "CREATE SEQUENCE books.s OWNED BY books.accounts.id", "ALTER SEQUENCE books.tickets OWNED BY books.accounts.id",
    "ALTER SEQUENCE books.tickets CACHE 2", "ALTER TYPE kinds.state RENAME VALUE 'paid' TO 'settled'",
    "CREATE VIEW spare.v AS SELECT id FROM books.accounts; SELECT count(*) FROM spare.v",
    "CREATE OR REPLACE VIEW books.balances AS SELECT 1::bigint AS sum",
    "CREATE INDEX ON notes (body)", "CREATE INDEX IF NOT EXISTS by_id ON notes (body)",
    *(f"ALTER TABLE notes {command}" for command in [
        "ADD number serial", "ADD state kinds.state", "ADD UNIQUE (body)", "ADD PRIMARY KEY (id)",
        "ALTER id ADD GENERATED ALWAYS AS IDENTITY", "ALTER id TYPE bigint", "RENAME body TO text", "DROP body",
        "ADD FOREIGN KEY (id) REFERENCES books.accounts", "ADD UNIQUE USING INDEX by_id", "ADD CHECK (id > 0)",
        "ALTER id SET DEFAULT nextval('books.tickets')", "ALTER body TYPE kinds.state USING NULL"]),
    "ALTER TABLE books.accounts RENAME CONSTRAINT positive TO renamed",
    "ALTER TABLE books.accounts RENAME CONSTRAINT accounts_pkey TO renamed",
    "ALTER TABLE books.entries VALIDATE CONSTRAINT entries_account_fkey",
]


@pytest.fixture(scope="module")
def reference_dsn(postgres):
    with SqlClient(postgres.dsn) as client:
        client.execute_checked("CREATE DATABASE owners")
        yield psycopg.conninfo.make_conninfo(postgres.dsn, dbname="owners")
        client.execute_checked("DROP DATABASE owners WITH (FORCE)")
        client.execute_checked(f"DROP ROLE IF EXISTS {', '.join(ROLES)}")


def draw_change(generator):
    verb, preposition = generator.choice([("GRANT", "TO")] * 3 + [("REVOKE", "FROM")] * 2)
    role, other_role = generator.sample(ROLES, 2)
    if (fraction := generator.random()) < 0.1:
        return f"{verb} {role} {preposition} {other_role}"
    if fraction < 0.45:
        return f"ALTER {generator.choice(OWNED_OBJECTS)} OWNER TO {role}"
    target = generator.choice(list(PRIVILEGES))
    grantee = generator.choice([role] * 7 + ["PUBLIC"])
    return f"{verb} {generator.choice(PRIVILEGES[target])} ON {target} {preposition} {grantee}"


def test_no_statement_is_permitted_that_postgres_refuses(cluster, reference_dsn):
    with SqlClient(cluster.dsn) as hexad, SqlClient(reference_dsn) as reference:
        def run_on_both(text):
            return hexad.execute_query(text).sql_state, reference.execute_query(text).sql_state

        assert run_on_both(SCHEMA + "".join(f"CREATE ROLE {role};" for role in ROLES)) == (None, None)
        generator = random.Random(1)
        outcomes, history = [], []
        for _ in range(ROUND_COUNT):
            for _ in range(6):
                history.append(draw_change(generator))
                assert len(set(run_on_both(history[-1]))) == 1, history
            role = generator.choice(ROLES)
            for probe in PROBES:
                run_on_both(f"BEGIN; SET LOCAL ROLE {role}")
                outcomes.append(run_on_both(probe))
                run_on_both("ROLLBACK")
                assert outcomes[-1] != (None, "42501"), (probe, role, history)
        assert min(outcomes.count((None, None)), outcomes.count(("42501", "42501"))) > len(outcomes) / 10


def test_owner_of_schema_can_drop_but_not_change_its_objects(cluster, reference_dsn):
    objects = ["TABLE owned.entries", "VIEW owned.totals", "INDEX owned.by_id", "SEQUENCE owned.tickets",
               "TYPE owned.state"]
    probes = [*(f"DROP {name} CASCADE" for name in [*objects, "SCHEMA owned"]),
              *(f"ALTER {name} RENAME TO renamed" for name in objects), "TRUNCATE owned.entries"]
    for dsn in (reference_dsn, cluster.dsn):
        with SqlClient(dsn) as client:
            client.execute_checked("""BEGIN; CREATE ROLE keeper; CREATE ROLE visitor_of_owned;
                CREATE SCHEMA owned AUTHORIZATION keeper; GRANT ALL ON SCHEMA owned TO visitor_of_owned;
                CREATE TYPE owned.state AS ENUM ('open'); CREATE SEQUENCE owned.tickets;
                CREATE TABLE owned.entries (id serial, state owned.state, ticket int DEFAULT nextval('owned.tickets'));
                CREATE INDEX by_id ON owned.entries (id); CREATE VIEW owned.totals AS SELECT sum(id) FROM owned.entries;
                SAVEPOINT s""")
            for role in ("keeper", "visitor_of_owned"):
                for probe in probes:
                    expected = None if role == "keeper" and probe.startswith("DROP") else "42501"
                    assert client.execute_query(f"SET ROLE {role}; {probe}").sql_state == expected, (role, probe)
                    client.execute_checked("ROLLBACK TO s")
            client.execute_checked("ROLLBACK")


def create_user(cluster, name, *flags):
    password = cluster.run_command("user", "create", name, *flags).stdout.strip()
    return SqlClient(psycopg.conninfo.make_conninfo(cluster.dsn, user=name, password=password))


@pytest.mark.parametrize("first_flags", [[], ["--restricted"]], ids=["unrestricted", "restricted"])
def test_nothing_passes_to_a_later_user_of_the_same_name(cluster, first_flags):
    name = f"analyst_{len(first_flags)}"
    with SqlClient(cluster.dsn) as administrator:
        with create_user(cluster, name, *first_flags) as user:
            administrator.execute_checked(f"""
                CREATE SCHEMA {name}_data; GRANT ALL ON SCHEMA {name}_data TO PUBLIC; SET search_path = {name}_data;
                CREATE TABLE granted (id int); GRANT SELECT ON granted TO {name}; CREATE TABLE shared (id int);
                CREATE ROLE {name}_team; GRANT {name}_team TO {name}; GRANT SELECT ON shared TO {name}_team""")
            user.execute_checked(f"SET search_path = {name}_data; CREATE TABLE owned (id serial); "
                                 "CREATE TYPE kind AS ENUM (); SELECT FROM granted, shared")
        cluster.run_command("user", "remove", name)
        with create_user(cluster, name, "--restricted") as user:
            user.execute_checked(f"SET search_path = {name}_data")
            for text in ["SELECT FROM granted", "SELECT FROM shared", "SELECT FROM owned", "DROP TYPE kind",
                         "SELECT nextval('owned_id_seq')", f"SET ROLE {name}_team"]:
                assert user.execute_query(text).sql_state == "42501", text
            # A dump would otherwise give them to the new user.
            condition = f"relnamespace = '{name}_data'::regnamespace AND relname IN ('granted', 'owned')"
            assert administrator.execute_checked(
                f"SELECT pg_get_userbyid(relowner), relacl FROM pg_class WHERE {condition} ORDER BY relname") == \
                [("hexad", "{hexad=arwdDxt/hexad}"), (f"(removed) {name}", None)]
            administrator.execute_checked(f"GRANT SELECT ON granted TO {name}; ALTER TABLE owned OWNER TO {name}")
            user.execute_checked("SELECT FROM granted, owned")


def test_set_role_ends_with_the_membership(cluster):
    with SqlClient(cluster.dsn) as administrator, create_user(cluster, "intern", "--restricted") as user:
        administrator.execute_checked("CREATE TABLE salaries (id int); CREATE ROLE visitor; GRANT visitor TO intern")
        user.execute_checked("SET ROLE visitor")
        administrator.execute_checked("DROP ROLE visitor; CREATE ROLE visitor; GRANT SELECT ON salaries TO visitor")
        assert user.execute_query("SELECT FROM salaries").sql_state == "42501"


def test_passfile_keeps_the_password_out_of_the_connection_string(cluster):
    dsn = cluster.run_command("dsn", "--passfile").stdout.strip()
    assert psycopg.conninfo.conninfo_to_dict(cluster.dsn)["password"] not in dsn
    with SqlClient(dsn) as client:
        assert client.execute_checked("SELECT current_user::text") == [("hexad",)]
