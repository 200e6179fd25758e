"""With hexad.defer_locks, a transaction that other sessions' writes and DDL overtake equals its later replay."""

import collections
import random

from sql_client import SqlClient, create_reference_database
from sql_generator import MARK, Statement

SEED_COUNT = 20
SCHEMA = """
    DROP TABLE IF EXISTS entries, accounts;
    CREATE TABLE accounts (id int PRIMARY KEY, balance smallint NOT NULL CHECK (balance >= 0), note text, code int);
    CREATE TABLE entries (id int PRIMARY KEY, reference int UNIQUE, account_id int REFERENCES accounts);
    INSERT INTO accounts VALUES (1, 10000, 'a', 1), (2, 10000, 'b', 2), (3, 10000, NULL, 3)"""
CONCURRENT_DDL = [
    "CREATE INDEX by_balance ON accounts (balance)",
    "DROP INDEX by_balance",
    "CREATE UNIQUE INDEX by_code ON accounts (code)",
    "DROP INDEX by_code",
    "ALTER TABLE accounts ADD CONSTRAINT max_balance CHECK (balance < 25000)",
    "ALTER TABLE accounts DROP CONSTRAINT max_balance",
    "TRUNCATE entries",
]
# Each ends the deferral, or must not disturb it.
OTHER_STATEMENTS = [
    "SELECT 1",
    "SAVEPOINT s",
    "SET LOCAL application_name = 'x'",
    "SET LOCAL hexad.defer_locks = off",
    "SET LOCAL lock_timeout = '1h'",
    "DEALLOCATE unused",
    ";",
]
QUERIES = [
    "SELECT * FROM accounts ORDER BY id",
    "SELECT * FROM entries ORDER BY id",
    "SELECT id FROM accounts WHERE balance >= 0 ORDER BY balance, id",
    "SELECT id FROM entries WHERE reference >= 0 ORDER BY reference",
]


def mark(value):
    return f"{MARK}{value}{MARK}"


def generate_write(generator):
    account, code, entry, reference = (mark(generator.randint(1, 4)) for _ in range(4))
    amount = mark(generator.randint(1, 12000))
    return generator.choice([
        f"UPDATE accounts SET balance = balance + {amount} WHERE id = {account}",
        f"UPDATE accounts SET balance = balance - {amount} WHERE id = {account}",
        f"UPDATE accounts SET balance = balance - {amount} WHERE id = {account} AND balance >= {amount}",
        f"UPDATE accounts SET balance = balance WHERE id = {account} AND code = {code}",
        f"UPDATE accounts SET code = {code} WHERE id = {account}",
        f"UPDATE accounts SET note = repeat(balance::text, {amount} / 4) WHERE id = {account}",
        f"UPDATE accounts SET code = length(note) WHERE id = {account}",
        f"INSERT INTO accounts VALUES ({account}, {amount}, 'new', {code})",
        f"INSERT INTO entries VALUES ({entry}, {reference}, {account})"])


def generate_concurrent_statement(generator):
    key = generator.randint(1, 4)
    return generator.choice([
        *[generate_write(generator)] * 5,
        f"DELETE FROM accounts WHERE id = {key}",
        f"DELETE FROM entries WHERE id >= {key}",
        f"UPDATE accounts SET id = {generator.randint(1, 4)} WHERE id = {key}",
        generator.choice(CONCURRENT_DDL)])


def execute_statement(client, text, protocol="simple"):
    statement = Statement(text)
    if protocol == "simple" or MARK not in text:
        return client.execute_query(statement.get_text())
    if protocol == "prepared":
        return client.execute_prepared(*statement.extract_parameters())
    return client.execute_pipeline([statement.extract_parameters()])[-1]


def run_interleaving(generator, deferring, concurrent, reference, outcomes):
    """A statement of `concurrent` that does not wait for a lock precedes the whole transaction of `deferring`."""
    tags, history = [], []
    deferring.execute_checked("PREPARE unused AS SELECT 1; BEGIN")
    is_failed = False
    for index in range(generator.randint(1, 5), -1, -1):
        text = generate_write(generator) if generator.random() < 0.85 else generator.choice(OTHER_STATEMENTS)
        text = text if index > 0 else generator.choice(["COMMIT", "COMMIT", "COMMIT AND CHAIN"])
        response = execute_statement(deferring, text, generator.choice(["simple", "prepared", "pipeline"]))
        history.append((text, response))
        outcomes[text.split()[0], response.sql_state] += 1
        # A statement that changes no row keeps no lock, so it has no position in the commit order.
        if is_failed := bool(response.sql_state) or response.command_tag == "UPDATE 0":
            break
        if MARK in text:
            tags.append((text, response.command_tag))
        for _ in range(generator.randint(0, 2) if index > 0 else 0):
            concurrent_text = generate_concurrent_statement(generator)
            response = execute_statement(concurrent, concurrent_text)
            history.append(("concurrent", concurrent_text, response))
            outcomes["concurrent", response.sql_state] += 1
            if response.sql_state != "55P03":
                assert response == execute_statement(reference, concurrent_text), history
    deferring.execute_checked("ROLLBACK")
    deferring.execute_query("DEALLOCATE unused")
    if not is_failed:
        reference.execute_checked("BEGIN")
        assert [(text, execute_statement(reference, text).command_tag) for text, _ in tags] == tags, history
        reference.execute_checked("COMMIT")
    for query in QUERIES:
        assert deferring.execute_checked(query) == reference.execute_checked(query), history


def test_overtaken_transactions_equal_their_replay(cluster, postgres):
    outcomes = collections.Counter()
    with (SqlClient(cluster.dsn) as deferring, SqlClient(cluster.dsn) as concurrent,
          SqlClient(create_reference_database(postgres.dsn)) as reference):
        deferring.execute_checked("SET hexad.defer_locks = on")
        reference.execute_checked("SET synchronous_commit = off")
        for seed in range(SEED_COUNT):
            concurrent.execute_checked("RESET lock_timeout")
            for client in concurrent, reference:
                client.execute_checked(SCHEMA)
            concurrent.execute_checked("SET lock_timeout = '5ms'")
            generator = random.Random(seed)
            for _ in range(20):
                run_interleaving(generator, deferring, concurrent, reference, outcomes)
        concurrent.execute_checked("RESET lock_timeout")
        for client in concurrent, reference:
            client.execute_checked("DROP TABLE entries, accounts")
    assert outcomes["COMMIT", None] > 0 and outcomes["concurrent", None] > 0, outcomes
