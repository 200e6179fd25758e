"""With hexad.defer_locks, committed transactions equal their serial replay on PostgreSQL in commit order."""

import collections
import random
from concurrent.futures import ThreadPoolExecutor

from psycopg import pq

from sql_client import SqlClient, create_reference_database
from sql_generator import MARK, Statement

CLIENT_COUNT = 6
TRANSACTIONS_PER_CLIENT = 150
ACCOUNT_COUNT = 6
ENTRY_COUNT = 400
# The balance is a smallint, and the amounts are large, so that credits overflow.
SCHEMA = f"""
    DROP TABLE IF EXISTS entries, accounts, commit_counter;
    CREATE TABLE accounts (id int PRIMARY KEY, balance smallint NOT NULL CHECK (balance >= 0));
    CREATE INDEX ON accounts (balance);
    CREATE TABLE entries (id int PRIMARY KEY, reference int UNIQUE,
        account_id int REFERENCES accounts ON DELETE CASCADE);
    CREATE TABLE commit_counter (id int PRIMARY KEY, total int,
        {", ".join(f"client_{index} int" for index in range(CLIENT_COUNT))});
    INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT}), 10000;
    INSERT INTO commit_counter VALUES (0, 0)"""


def mark(value):
    return f"{MARK}{value}{MARK}"


def generate_statements(generator):
    """Updates accounts in ascending order, as applications do to avoid deadlocks."""
    if generator.random() < 0.04:
        account = generator.randint(ACCOUNT_COUNT - 1, ACCOUNT_COUNT)
        return [generator.choice([f"DELETE FROM accounts WHERE id = {account}",
                                  *[f"INSERT INTO accounts VALUES ({account}, 10000)"] * 3])]
    accounts = sorted(generator.choices(range(1, ACCOUNT_COUNT + 1), k=generator.randint(1, 3)))
    statements = []
    for account in map(mark, accounts):
        amount = mark(generator.randint(1, 12000))
        statements.append(generator.choice([
            *[f"UPDATE accounts SET balance = balance + {amount} WHERE id = {account}"] * 2,
            f"UPDATE accounts SET balance = balance - {amount} WHERE id = {account}",
            f"UPDATE accounts SET balance = balance - {amount} WHERE id = {account} AND balance >= {amount}"]))
        if generator.random() < 0.1:
            statements.append(f"SELECT balance FROM accounts WHERE id = {account}")
    if generator.random() < 0.5:
        entry, reference = (mark(generator.randrange(ENTRY_COUNT)) for _ in range(2))
        statements.append(f"INSERT INTO entries VALUES ({entry}, {reference}, {mark(generator.choice(accounts))})")
    return statements


def execute_statement(client, text, is_prepared=False):
    statement = Statement(text)
    if is_prepared:
        return client.execute_prepared(*statement.extract_parameters())
    return client.execute_query(statement.get_text())


def run_transaction(client, client_index, generator, outcomes):
    """Returns the surviving statements with their tags and rows, or None after a rollback.

    A statement that changes no row keeps no lock, so it has no position in the commit order, and is rolled back.
    """
    statements = generate_statements(generator)
    savepoint_index = generator.randrange(4 * len(statements))
    results, is_prepared = [], generator.random() < 0.5
    client.execute_checked("BEGIN")
    for index, text in enumerate(statements):
        if index == savepoint_index and (sql_state := client.execute_query("SAVEPOINT s").sql_state):
            outcomes["SAVEPOINT", sql_state] += 1
            return None
        response = execute_statement(client, text, is_prepared)
        outcomes[text.split()[0], response.sql_state] += 1
        has_failed = response.sql_state or response.command_tag.endswith(" 0")
        if index >= savepoint_index and (has_failed or generator.random() < 0.3):
            client.execute_checked("ROLLBACK TO s")
            del results[savepoint_index:]
            break
        if has_failed:
            return None
        results.append((text, response.command_tag, response.rows))
    for text in f"UPDATE commit_counter SET total = total + 1, client_{client_index} = total WHERE id = 0", "COMMIT":
        response = client.execute_query(text)
        outcomes[text.split()[0], response.sql_state] += 1
        if response.sql_state:
            assert text != "COMMIT" or response.transaction_status == pq.TransactionStatus.IDLE
            return None
    return results


def run_client(dsn, client_index):
    generator, commits, outcomes = random.Random(client_index), {}, collections.Counter()
    with SqlClient(dsn) as client:
        # One client locks in the ordinary way.
        client.execute_checked(f"SET hexad.defer_locks = {client_index > 0}")
        for _ in range(TRANSACTIONS_PER_CLIENT):
            if (results := run_transaction(client, client_index, generator, outcomes)) is None:
                client.execute_checked("ROLLBACK")
            else:
                [(position,)] = client.execute_checked(f"SELECT client_{client_index} FROM commit_counter")
                commits[int(position)] = results
    return commits, outcomes


def test_replay_in_commit_order_gives_the_same_tags_and_rows(cluster, route, postgres):
    with SqlClient(cluster.dsn) as hexad, SqlClient(create_reference_database(postgres.dsn)) as reference:
        for client in hexad, reference:
            client.execute_checked(SCHEMA)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            histories = list(executor.map(run_client, [cluster.dsn] * CLIENT_COUNT, range(CLIENT_COUNT)))
        commits = sorted(commit for client_commits, _ in histories for commit in client_commits.items())
        outcomes = sum((client_outcomes for _, client_outcomes in histories), collections.Counter())
        print(outcomes)

        assert [position for position, _ in commits] == list(range(len(commits)))
        assert len(commits) > TRANSACTIONS_PER_CLIENT
        sql_states = {sql_state for _, sql_state in outcomes}
        assert {"22003", "23505", "23514"} <= sql_states <= {None, "22003", "23503", "23505", "23514", "40001", "40P01"}
        reference.execute_checked("SET synchronous_commit = off")
        for position, results in commits:
            for text, expected_tag, expected_rows in results:
                response = execute_statement(reference, text)
                assert (response.command_tag, response.rows) == (expected_tag, expected_rows), (position, text)
        for query in ("SELECT * FROM accounts ORDER BY id", "SELECT * FROM entries ORDER BY id",
                      "SELECT * FROM accounts WHERE balance >= 0 ORDER BY balance, id"):
            assert hexad.execute_checked(query) == reference.execute_checked(query)
        for client in hexad, reference:
            client.execute_checked("DROP TABLE entries, accounts, commit_counter")
