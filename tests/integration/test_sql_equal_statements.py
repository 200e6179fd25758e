"""Sessions with different settings interleave equal statements, portals and schema changes, here and on PostgreSQL.

HEXAD_SESSION_SEEDS=FIRST:COUNT selects other seeds.
"""

import contextlib
import os
import random

import pytest

from harness.protocol_client import ProtocolClient, encode_bind, encode_close, encode_execute, encode_parse
from sql_client import create_reference_database

# More than the cluster has session threads, so that some sessions share one.
SESSION_COUNT = 9
STEP_COUNT = 2000
FIRST_SEED, SEED_COUNT = map(int, os.environ.get("HEXAD_SESSION_SEEDS", "1:2").split(":"))

SCHEMA = """
    DROP SCHEMA IF EXISTS left_schema, right_schema, front_schema CASCADE;
    CREATE SCHEMA left_schema; CREATE SCHEMA right_schema; CREATE SCHEMA front_schema;
    CREATE TABLE left_schema.items (id int PRIMARY KEY, amount int DEFAULT 1, seen timestamptz DEFAULT '2020-01-01');
    CREATE TABLE right_schema.items (seen timestamptz DEFAULT '2021-06-01', amount int DEFAULT 2, id int UNIQUE)
"""
# $1 is a key that only its session writes, so no statement waits.
STATEMENTS = [
    "INSERT INTO items (id) VALUES ($1)",
    "INSERT INTO items (id, amount) VALUES ($1, $1 % 7) ON CONFLICT (id) DO UPDATE SET amount = items.amount + 1",
    "INSERT INTO items (id) VALUES ($1) RETURNING amount, seen::text, current_setting('application_name')",
    "UPDATE items SET amount = amount + 1 WHERE id = $1",
    "UPDATE items SET amount = DEFAULT, seen = date_trunc('day', seen) WHERE id = $1 RETURNING amount, seen",
    "DELETE FROM items WHERE id = $1",
    "SELECT amount, seen::date FROM items WHERE id = $1 FOR UPDATE",
    "SELECT id, amount, seen::text, (seen - '2019-01-01 00:00+00')::text FROM items WHERE id <> $1 ORDER BY id",
    "SELECT id, current_schema()::text FROM items WHERE amount >= $1 % 3 ORDER BY amount, id",
    "SELECT a.id, b.amount, a.seen::text FROM items a LEFT JOIN right_schema.items b USING (id) "
    "WHERE a.id <> $1 ORDER BY a.id",
    "SELECT id, (SELECT count(*) FROM left_schema.items b WHERE b.amount > a.amount) FROM items a "
    "WHERE id >= $1 ORDER BY id",
    "SELECT count(*), sum(amount) FROM items WHERE id >= $1",
    "SELECT a.amount, b.amount FROM items a LEFT JOIN left_schema.items b USING (id) WHERE a.id = $1 FOR UPDATE OF a",
    "WITH t AS (SELECT amount, count(*) FROM items WHERE id <> $1 GROUP BY 1) "
    "SELECT amount, sum(count) OVER (ORDER BY amount) FROM t ORDER BY 1",
]
# The servers plan a named statement again at different moments, and read its literals each time.
UNNAMED_STATEMENTS = [
    "UPDATE items SET seen = '2022-03-04 05:06' WHERE id = $1 RETURNING seen",
    "SELECT *, '-1 day 2 hours'::interval::text, 'items'::regclass::text FROM items WHERE id = $1",
]
PORTAL_STATEMENTS = STATEMENTS[7:11]
SETTINGS = {
    "search_path": ["left_schema", "right_schema", "front_schema, left_schema", "right_schema, left_schema"],
    "TimeZone": ["'UTC'", "'Asia/Tokyo'", "'America/New_York'"],
    "IntervalStyle": ["postgres", "iso_8601"],
    "application_name": ["first", "second"],
}
SCHEMA_CHANGES = [
    "ALTER TABLE items ADD COLUMN extra int DEFAULT {number}",
    "ALTER TABLE items DROP COLUMN extra",
    "ALTER TABLE items ALTER amount SET DEFAULT {number}",
    "ALTER TABLE items ADD CONSTRAINT small CHECK (amount < {number}) NOT VALID",
    "ALTER TABLE items DROP CONSTRAINT small",
    "ALTER TABLE items ALTER amount TYPE int USING amount + 1",
    "CREATE INDEX by_amount ON items (amount, id)",
    "DROP INDEX by_amount",
    "TRUNCATE items",
    "CREATE TABLE front_schema.items (amount int DEFAULT {number}, id int PRIMARY KEY, seen timestamptz)",
    "DROP TABLE front_schema.items",
    "ALTER SCHEMA left_schema RENAME TO swapped; ALTER SCHEMA right_schema RENAME TO left_schema; "
    "ALTER SCHEMA swapped RENAME TO right_schema",
]


class SessionPair:
    """One session on Hexad, and one on PostgreSQL."""

    def __init__(self, clients, index, generator, trace):
        self.clients, self.index, self.generator, self.trace = clients, index, generator, trace
        self.prepared_texts = set()
        self.portal_names = []
        self.transaction_status = "I"

    def compare_results(self, description, get_result):
        self.trace.append(f"{self.index}: {description}")
        actual, expected = map(get_result, self.clients)
        assert actual == expected, "\n".join(self.trace[-40:])
        self.transaction_status = actual.transaction_status
        if self.transaction_status != "T":
            self.portal_names.clear()
        return actual

    def run_query(self, text):
        return self.compare_results(text, lambda client: client.run_query(text, check=False))

    def run_messages(self, *messages):
        return self.compare_results(messages, lambda client: client.run_messages(*messages, check=False))

    def draw_binding(self, text, portal=""):
        """Returns the messages that bind `text`, after preparing it if it is named."""
        parameters = [str(self.index + SESSION_COUNT * self.generator.randrange(6))]
        if text in UNNAMED_STATEMENTS or self.generator.random() < 0.3:
            return [encode_parse("", text), encode_bind(portal, "", parameters)]
        name = f"statement_{STATEMENTS.index(text)}"
        if text not in self.prepared_texts and not self.run_messages(encode_parse(name, text)).sqlstate:
            self.prepared_texts.add(text)
        return [encode_bind(portal, name, parameters)]

    def run_pipeline(self):
        texts = self.generator.choices(STATEMENTS + UNNAMED_STATEMENTS, k=self.generator.randint(1, 4))
        self.run_messages(*(message for text in texts for message in [*self.draw_binding(text), encode_execute("")]))

    def use_portal(self):
        if self.portal_names and self.generator.random() < 0.7:
            self.run_messages(encode_execute(self.generator.choice(self.portal_names), 2))
            return
        name = f"portal_{len(self.trace)}"
        binding = self.draw_binding(self.generator.choice(PORTAL_STATEMENTS), name)
        if self.run_messages(*binding, encode_execute(name, 1)).transaction_status == "T":
            self.portal_names.append(name)

    def change_setting(self):
        # PostgreSQL computes the rows of a sorted portal at its first Execute.
        while self.portal_names:
            self.run_messages(encode_close(self.portal_names.pop()))
        name = self.generator.choice(list(SETTINGS))
        self.run_query(f"SET {name} = {self.generator.choice(SETTINGS[name])}")

    def end_transaction(self):
        if self.transaction_status != "I":
            self.run_query(self.generator.choice(["COMMIT", "COMMIT", "ROLLBACK"]))

    def change_schema(self):
        """All other sessions must be idle. Statements run before, between and after the uncommitted changes."""
        self.run_query("BEGIN")
        for _ in range(self.generator.randint(1, 2)):
            self.run_query("SAVEPOINT before_change")
            self.run_query(self.generator.choice(SCHEMA_CHANGES).format(number=self.generator.randint(3, 9)))
            # Otherwise PostgreSQL keeps the plans for a table that a new one hides.
            self.clients[1].run_query("CREATE SCHEMA unused; DROP SCHEMA unused", check=False)
            self.run_pipeline()
            if self.transaction_status == "E" or self.generator.random() < 0.2:
                self.run_query("ROLLBACK TO before_change")
                self.run_pipeline()
        self.end_transaction()

    def run_step(self):
        if self.transaction_status == "E":
            self.end_transaction()
        elif self.transaction_status == "I":
            actions = [self.run_pipeline, self.change_setting, lambda: self.run_query("BEGIN")]
            self.generator.choices(actions, [6, 1, 1])[0]()
        else:
            actions = [self.run_pipeline, self.use_portal, self.change_setting, self.end_transaction]
            self.generator.choices(actions, [4, 5, 1, 1])[0]()


@pytest.fixture(scope="module")
def dsns(cluster, postgres):
    return [cluster.get_writer_dsn(), create_reference_database(postgres.dsn)]


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_interleaved_sessions_match_postgres(dsns, seed):
    generator = random.Random(seed)
    trace = []
    with contextlib.ExitStack() as stack:
        sessions = []
        for index in range(SESSION_COUNT):
            clients = [stack.enter_context(ProtocolClient.connect_to_dsn(dsn)) for dsn in dsns]
            sessions.append(SessionPair(clients, index, generator, trace))
        assert sessions[0].run_query(SCHEMA).sqlstate is None
        for session in sessions:
            session.run_query("SET search_path = left_schema; SET application_name = first")
        for _ in range(STEP_COUNT):
            if generator.random() < 0.015:
                for session in sessions:
                    session.end_transaction()
                generator.choice(sessions).change_schema()
            else:
                generator.choice(sessions).run_step()
