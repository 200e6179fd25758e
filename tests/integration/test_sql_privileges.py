"""Requires owners, GRANT, REVOKE and roles to act as on PostgreSQL, and checks restricted users and the audit log."""

import random
import re
import subprocess

import psycopg
import pytest

from harness import wait_until
from sql_client import SqlClient

ROLES = ["teller", "auditor", "staff", "Night Shift"]
SCHEMA = """
CREATE SCHEMA vault;
CREATE TYPE state AS ENUM ('open');
CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0));
CREATE TABLE entries (id int GENERATED ALWAYS AS IDENTITY, account int REFERENCES accounts ON DELETE CASCADE);
CREATE TABLE vault.cards (id serial, number text);
CREATE INDEX by_account ON entries (account);
INSERT INTO accounts VALUES (1, 10), (2, 20);
INSERT INTO entries (account) VALUES (1);
"""
PRIVILEGES = {
    "accounts": ["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "ALL"],
    "entries": ["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "ALL"],
    "vault.cards": ["SELECT", "INSERT"],
    "SEQUENCE vault.cards_id_seq": ["USAGE", "SELECT", "UPDATE"],
    "ALL TABLES IN SCHEMA public": ["SELECT", "UPDATE"],
    "SCHEMA vault": ["USAGE", "CREATE"],
    "SCHEMA public": ["CREATE"],
}
# Each runs in a transaction that is rolled back.
PROBES = [
    "SELECT count(*) FROM accounts", "SELECT 1 FROM accounts FOR UPDATE", "SELECT count(*) FROM vault.cards",
    "SELECT 1 FROM entries e JOIN accounts a ON a.id = e.account FOR UPDATE OF e",
    "SELECT (SELECT max(balance) FROM accounts)", "SELECT 1 WHERE EXISTS (SELECT FROM accounts)",
    "INSERT INTO accounts VALUES (3, 0)", "INSERT INTO accounts VALUES (3, 0) RETURNING 1",
    "INSERT INTO accounts VALUES (3, 0) RETURNING *", "INSERT INTO accounts VALUES (1, 0) ON CONFLICT DO NOTHING",
    "INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO NOTHING",
    "INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = 1",
    "INSERT INTO entries (account) VALUES (2)", "INSERT INTO entries (account) SELECT id FROM accounts",
    "INSERT INTO vault.cards (number) VALUES ('4')", "INSERT INTO vault.cards VALUES (9, '4')",
    "UPDATE accounts SET balance = 0", "UPDATE accounts SET balance = balance + 1",
    "UPDATE accounts SET balance = 0 WHERE id = 1", "UPDATE accounts SET balance = 0 RETURNING to_json(accounts)",
    "UPDATE entries SET account = a.id FROM accounts a WHERE a.id = account",
    "DELETE FROM accounts", "DELETE FROM entries WHERE account IN (SELECT 1)", "DELETE FROM entries RETURNING account",
    "WITH d AS (DELETE FROM entries RETURNING 1) SELECT count(*) FROM d",
    "COPY accounts TO STDOUT", "COPY (SELECT id FROM accounts) TO STDOUT", "COPY accounts FROM STDIN",
    "DECLARE c CURSOR FOR SELECT id FROM accounts; FETCH 1 FROM c", "EXECUTE read_accounts",
    "TRUNCATE entries", "TRUNCATE accounts CASCADE", "LOCK accounts IN ACCESS SHARE MODE",
    "LOCK accounts IN ROW EXCLUSIVE MODE", "LOCK accounts",
    "SELECT nextval('vault.cards_id_seq') > 0", "SELECT setval('vault.cards_id_seq', 5)",
    "SELECT log_cnt >= 0 FROM vault.cards_id_seq", "SELECT nextval('entries_id_seq') > 0",
    "CREATE TABLE notes (id int)", "CREATE TABLE vault.notes (id int)", "CREATE SEQUENCE numbers",
    "CREATE TABLE notes (id serial, account int REFERENCES accounts); INSERT INTO notes (account) VALUES (1)",
    "CREATE TABLE notes (id int); REVOKE SELECT ON notes FROM CURRENT_USER; SELECT id FROM notes",
    "CREATE TABLE notes (id int); ALTER TABLE notes OWNER TO hexad",
    "DROP TABLE entries", "ALTER TABLE entries ADD note text", "ALTER TABLE entries RENAME TO lines",
    "CREATE INDEX ON entries (id)", "DROP INDEX by_account", "COMMENT ON TABLE entries IS 'x'", "DROP TYPE state",
    "ALTER TYPE state ADD VALUE 'closed'", "ALTER SEQUENCE vault.cards_id_seq RESTART", "DROP SCHEMA vault CASCADE",
    "CREATE SCHEMA other", "CREATE ROLE other", "DROP ROLE auditor", "GRANT staff TO auditor",
    "SELECT current_user::text, session_user::text",
]


@pytest.fixture(scope="module")
def reference_dsn(postgres):
    with SqlClient(postgres.dsn) as client:
        client.execute_checked("CREATE ROLE hexad LOGIN SUPERUSER")
        client.execute_checked("CREATE DATABASE privileges")
        yield psycopg.conninfo.make_conninfo(postgres.dsn, dbname="privileges", user="hexad")
        client.execute_checked("DROP DATABASE privileges WITH (FORCE)")
        for role in ["hexad", *ROLES]:
            client.execute_checked(f'DROP ROLE IF EXISTS "{role}"')


def dump_privileges(dsn):
    dump = subprocess.run(["pg_dump", "--schema-only", "-d", dsn], capture_output=True, text=True, check=True).stdout
    return sorted(re.findall(r"^(?:GRANT|REVOKE) .*", dump, flags=re.MULTILINE))


def draw_change(generator):
    verb, preposition = generator.choice([("GRANT", "TO")] * 3 + [("REVOKE", "FROM")] * 2)
    first_role, second_role = (f'"{role}"' for role in generator.sample(ROLES, 2))
    if generator.random() < 0.2:
        return f"{verb} {first_role} {preposition} {second_role}"
    target = generator.choice(list(PRIVILEGES))
    grantee = generator.choice([first_role] * 5 + ["PUBLIC"])
    return f"{verb} {generator.choice(PRIVILEGES[target])} ON {target} {preposition} {grantee}"


def test_random_privileges_decide_as_on_postgres(cluster, reference_dsn):
    with SqlClient(cluster.dsn) as hexad, SqlClient(reference_dsn) as reference:
        def compare_query(text):
            actual, expected = hexad.execute_query(text), reference.execute_query(text)
            assert (actual.sql_state, actual.command_tag, actual.rows) == \
                (expected.sql_state, expected.command_tag, expected.rows), (text, actual.message, expected.message)
            return actual.sql_state

        assert compare_query(SCHEMA + "".join(f'CREATE ROLE "{role}" NOLOGIN;' for role in ROLES)) is None
        compare_query("PREPARE read_accounts AS SELECT count(*) FROM accounts")
        generator = random.Random(1)
        outcomes = []
        for _ in range(40):
            for _ in range(3):
                compare_query(draw_change(generator))
            role = generator.choice(ROLES)
            for probe in PROBES:
                compare_query(f'BEGIN; SET LOCAL ROLE "{role}"')
                outcomes.append(compare_query(probe))
                compare_query("ROLLBACK")
        assert min(outcomes.count(None), outcomes.count("42501")) > len(outcomes) / 5
        assert dump_privileges(cluster.dsn) == dump_privileges(reference_dsn) != []
        for text in ["GRANT SELECT ON accounts TO absent", "REVOKE ALL ON accounts FROM absent", "SET ROLE absent",
                     "GRANT USAGE ON accounts TO teller", "GRANT SELECT ON absent TO teller", "CREATE ROLE teller",
                     "GRANT SELECT ON accounts TO teller", "DROP ROLE teller", "DROP ROLE absent",
                     "SET ROLE teller; RESET ALL; SELECT current_user::text", "DISCARD ALL",
                     "SELECT current_user::text", "BEGIN; SET ROLE teller; ROLLBACK; SELECT current_user::text"]:
            compare_query(text)


def create_user(cluster, name, dsn):
    password = cluster.run_command("user", "create", name, "--restricted").stdout.strip()
    return psycopg.conninfo.make_conninfo(dsn, user=name, password=password)


def test_restricted_user_can_only_append_and_is_logged(cluster):
    dsn = create_user(cluster, "poster", cluster.dsn)
    assert "poster\tread-write\trestricted" in cluster.run_command("user", "list").stdout
    with SqlClient(cluster.dsn) as owner, psycopg.connect(dsn, autocommit=True, prepare_threshold=0) as poster:
        def insert_line(value):
            poster.execute("INSERT INTO lines VALUES (%s)", [value])

        owner.execute_checked("CREATE TABLE lines (card text UNIQUE DEFAULT '4111 1111'); CREATE ROLE posting")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            insert_line("5500 0000")
        owner.execute_checked("GRANT INSERT ON lines TO posting; INSERT INTO lines VALUES ('5500 0001'); "
                              "GRANT posting /* 5500 0002 */ TO poster")
        insert_line("5500 0003")
        with pytest.raises(psycopg.errors.UniqueViolation) as violation:
            insert_line("5500 0001")
        assert violation.value.diag.message_detail is None
        owner_pid = owner.execute_query("SELECT pg_backend_pid()").rows[0][0]
        for text in ["SELECT * FROM lines", "UPDATE lines SET card = ''", "DROP TABLE lines", "SET ROLE hexad",
                     "GRANT ALL ON lines TO poster", f"SELECT pg_terminate_backend({owner_pid})"]:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                poster.execute(text)
        # The statement is already prepared, and its plan has passed a check.
        owner.execute_checked("REVOKE posting FROM poster")
        with pytest.raises(psycopg.errors.InsufficientPrivilege), poster.pipeline(), poster.transaction():
            insert_line("5500 0004")
        assert len(owner.execute_query("SELECT * FROM lines").rows) == 2

    def read_audit_lines():
        return [line for line in cluster.read_log(cluster.wait_for_writer()).splitlines() if " audit " in line]

    wait_until(lambda: any("REVOKE posting" in line for line in read_audit_lines()), "the log has the REVOKE")
    text = "\n".join(read_audit_lines())
    assert re.search(r'event=login session=\d+ user="poster" role="poster" address="127\.', text)
    assert re.search(r'event=refusal .* user="poster" .* detail="must be owner of table lines"', text)
    assert 'detail="CREATE TABLE lines (card text UNIQUE DEFAULT ?)"' in text
    assert re.search(r'event=change .* user="hexad" .* detail="GRANT posting TO poster"', text)
    assert "4111 1111" not in text and "5500 000" not in text


def test_replica_enforces_privileges(cluster):
    replica = "server-b1" if cluster.wait_for_writer() == "server-a1" else "server-a1"
    dsn = create_user(cluster, "reader", cluster.get_server_dsn(replica))
    with SqlClient(cluster.dsn) as owner, SqlClient(dsn) as reader:
        owner.execute_checked("CREATE TABLE reports (id int)")
        for change, sql_state in [("GRANT SELECT ON reports TO reader", None),
                                  ("REVOKE SELECT ON reports FROM reader", "42501")]:
            owner.execute_checked(change)
            lsn = owner.execute_query("SELECT hexad_last_commit_lsn()").rows[0][0]
            reader.execute_checked(f"SELECT hexad_wait_for_lsn({lsn})")
            assert reader.execute_query("SELECT * FROM reports").sql_state == sql_state
