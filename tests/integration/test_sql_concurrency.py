"""Concurrent writers and schema changes must keep every index equal to its table, and row locks must serialize."""

import concurrent.futures
import random

from sql_client import SqlClient

CLIENT_COUNT = 8
TRANSACTIONS_PER_CLIENT = 400
KEY_COUNT = 12
ENTRIES_PER_CLIENT = 50
EXPECTED_ERRORS = {None, "23505", "40001", "40P01"}
TEMPLATES = [
    "INSERT INTO shared VALUES ({}, {}, {})",
    "INSERT INTO shared VALUES ({}, {}, {}) ON CONFLICT DO NOTHING",
    "INSERT INTO shared VALUES ({}, {}, {}) ON CONFLICT (tag) DO UPDATE SET value = excluded.value",
    "INSERT INTO shared VALUES ({}, {}, {}) ON CONFLICT (id) DO UPDATE SET tag = excluded.tag",
    "UPDATE shared SET id = {}, value = {} WHERE tag = {}",
    "UPDATE shared SET value = {} WHERE value IN ({}, {})",
    "DELETE FROM shared WHERE id = {}",
    "DELETE FROM shared WHERE value = {}",
    "SAVEPOINT s; DELETE FROM shared WHERE tag = {}; ROLLBACK TO s",
]
SCHEMA_CHANGE = "DROP INDEX shared_value; CREATE INDEX shared_value ON shared (value)"
READS = [f"SELECT * FROM shared WHERE {column} >= 0" for column in ("id", "tag", "value")]


def check_indexes(client):
    """Requires one snapshot for all reads."""
    by_id, by_tag, by_value = (sorted(client.execute_checked(query)) for query in READS)
    assert by_id == by_tag == by_value
    assert len({tag for _, tag, _ in by_id}) == len(by_id)


def run_transactions(dsn, seed):
    """Returns the number of commits."""
    generator = random.Random(seed)
    commit_count = 0
    with SqlClient(dsn) as client:
        for _ in range(TRANSACTIONS_PER_CLIENT):
            isolation = generator.choice(["READ COMMITTED", "REPEATABLE READ"])
            statements = [
                template.format(*generator.choices(range(KEY_COUNT), k=3))
                for template in generator.choices(TEMPLATES, k=3)
            ]
            if generator.random() < 0.01:
                statements.insert(0, SCHEMA_CHANGE)
            client.execute_checked(f"BEGIN ISOLATION LEVEL {isolation}; SELECT 1")
            response = client.execute_query("; ".join(statements))
            assert response.sql_state in EXPECTED_ERRORS, response.message
            if response.sql_state is None and isolation == "REPEATABLE READ":
                check_indexes(client)
            commit_count += client.execute_query("COMMIT").command_tag == "COMMIT"
    return commit_count


def test_indexes_stay_consistent_under_concurrent_writes(cluster):
    with SqlClient(cluster.dsn) as client:
        client.execute_checked("CREATE TABLE shared (id int PRIMARY KEY, tag int UNIQUE, value int)")
        client.execute_checked("CREATE INDEX shared_value ON shared (value)")
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
            commit_counts = list(pool.map(run_transactions, [cluster.dsn] * CLIENT_COUNT, range(CLIENT_COUNT)))
        assert min(commit_counts) > 0
        check_indexes(client)


REFERENCE_SCHEMA = """
CREATE TABLE owners (id int PRIMARY KEY, value int);
CREATE TABLE notes (id int PRIMARY KEY, value int, owner int REFERENCES owners ON DELETE CASCADE ON UPDATE CASCADE,
                    reader int REFERENCES owners ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED);
CREATE INDEX ON notes (value); CREATE INDEX ON notes (owner)
"""
REFERENCE_TEMPLATES = [
    *["INSERT INTO owners VALUES ({}, {}) ON CONFLICT DO NOTHING"] * 2,
    *["INSERT INTO notes SELECT {}, {}, id, id FROM owners WHERE id = {} ON CONFLICT DO NOTHING"] * 3,
    "UPDATE notes SET value = {} WHERE id = {}",
    "UPDATE notes SET id = {} WHERE value = {}",
    "UPDATE notes SET reader = (SELECT id FROM owners WHERE id = {}) WHERE id = {}",
    "UPDATE owners SET id = {} WHERE id = {}",
    "DELETE FROM owners WHERE id = {}",
    "SELECT id FROM owners WHERE id IN ({}, {}) FOR UPDATE",
]
ORPHANS = """SELECT * FROM notes WHERE owner NOT IN (SELECT id FROM owners)
    OR reader IS NOT NULL AND reader NOT IN (SELECT id FROM owners)"""


def check_note_indexes(client):
    """Requires one snapshot for all reads. The LIMIT keeps each scan on its index."""
    by_id, by_value, by_owner = (
        sorted(client.execute_checked(f"SELECT * FROM notes WHERE {column} >= 0 LIMIT 1000"), key=repr)
        for column in ("id", "value", "owner"))
    assert by_id == by_value == by_owner


def run_referencing_transactions(dsn, seed):
    """Returns the number of commits."""
    generator = random.Random(seed)
    commit_count = 0
    with SqlClient(dsn) as client:
        for _ in range(TRANSACTIONS_PER_CLIENT):
            isolation = generator.choice(["READ COMMITTED", "REPEATABLE READ"])
            assert client.execute_checked(f"BEGIN ISOLATION LEVEL {isolation}; {ORPHANS}") == []
            response = client.execute_query("; ".join(template.format(*generator.choices(range(KEY_COUNT), k=3))
                                                      for template in generator.choices(REFERENCE_TEMPLATES, k=3)))
            assert response.sql_state in EXPECTED_ERRORS | {"23503"}, response.message
            if response.sql_state is None and isolation == "REPEATABLE READ":
                check_note_indexes(client)
            commit_count += client.execute_query("COMMIT").command_tag == "COMMIT"
    return commit_count


def test_referential_actions_keep_indexes_and_references_consistent(cluster):
    with SqlClient(cluster.dsn) as client:
        client.execute_checked(REFERENCE_SCHEMA)
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
            assert min(pool.map(run_referencing_transactions, [cluster.dsn] * CLIENT_COUNT, range(CLIENT_COUNT))) > 0
        check_note_indexes(client)
        assert client.execute_checked(ORPHANS) == []


def count_references_under_lock(dsn, seed):
    """No transaction waits for a second account, so none may deadlock, in whichever order it takes row and key."""
    generator = random.Random(seed)
    reference = "INSERT INTO payments VALUES (1)"
    update = "UPDATE payees SET total = total + 1 WHERE id = 1"
    count = "SELECT count(*) FROM payments"
    with SqlClient(dsn) as client:
        for _ in range(ENTRIES_PER_CLIENT):
            client.execute_checked(f"BEGIN; {generator.choice([reference, update])}")
            client.execute_checked(f"{generator.choice([reference, update])}; COMMIT")
            first_count = client.execute_checked(f"BEGIN; SELECT 1 FROM payees WHERE id = 1 FOR UPDATE; {count}")
            assert client.execute_checked(count) == first_count
            client.execute_checked(f"{reference}; COMMIT")


def test_for_update_excludes_references_without_deadlocks(cluster):
    with SqlClient(cluster.dsn) as client:
        client.execute_checked("CREATE TABLE payees (id int PRIMARY KEY, total int); INSERT INTO payees VALUES (1, 0)")
        client.execute_checked("CREATE TABLE payments (payee int REFERENCES payees)")
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
            list(pool.map(count_references_under_lock, [cluster.dsn] * CLIENT_COUNT, range(CLIENT_COUNT)))


def append_numbered_entries(dsn):
    """Each entry is numbered by counting the earlier ones, under the lock of a row that is never changed."""
    with SqlClient(dsn) as client:
        for _ in range(ENTRIES_PER_CLIENT):
            client.execute_checked("BEGIN; SELECT id FROM accounts WHERE id = 1 FOR UPDATE")
            [(entry_count,)] = client.execute_checked("SELECT count(*) FROM entries")
            client.execute_checked(f"INSERT INTO entries VALUES ({entry_count}); COMMIT")


def test_a_lock_holder_sees_the_commits_of_earlier_holders(cluster):
    with SqlClient(cluster.dsn) as client:
        client.execute_checked("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
        client.execute_checked("CREATE TABLE entries (number int)")
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
            list(pool.map(append_numbered_entries, [cluster.dsn] * CLIENT_COUNT))
        distinct_counts = client.execute_checked("SELECT count(DISTINCT number) FROM entries")
        assert distinct_counts == [(str(CLIENT_COUNT * ENTRIES_PER_CLIENT),)]
