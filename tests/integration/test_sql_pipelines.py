"""Pipelined statements, whose row locks the server defers, must behave as if each had run alone."""

import collections
import concurrent.futures
import random

from sql_client import SqlClient, create_reference_database

CLIENT_COUNT = 8
PIPELINE_COUNT = 500
ACCOUNT_COUNT = 6
INITIAL_BALANCE = 20
SETUP = f"""
DROP TABLE IF EXISTS accounts, receipts;
CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), note text);
CREATE INDEX ON accounts (balance);
CREATE TABLE receipts (id int PRIMARY KEY, token int UNIQUE);
INSERT INTO accounts VALUES {", ".join(f"({account}, {INITIAL_BALANCE})" for account in range(ACCOUNT_COUNT))}
"""
ADD_TO_BALANCE = "UPDATE accounts SET balance = balance + $2 WHERE id = $1"
WITHDRAW_IF_COVERED = "UPDATE accounts SET balance = balance - $2 WHERE id = $1 AND balance >= $2"
ADD_RECEIPT = "INSERT INTO receipts VALUES ($1, $2)"
WRITES = [ADD_TO_BALANCE, WITHDRAW_IF_COVERED, ADD_RECEIPT]
OTHER_STATEMENTS = [
    "INSERT INTO accounts VALUES ($1, $2)",
    "UPDATE accounts SET balance = 100 / $2, note = balance::text WHERE id = $1",
    "DELETE FROM receipts WHERE id = $1 OR token = $2",
    "DELETE FROM accounts WHERE id = $1 AND balance < $2",
    "SELECT * FROM accounts WHERE id = $1 OR balance = $2 ORDER BY id",
]
TRANSACTION_STATEMENTS = ["BEGIN", "BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s"]
READS = ["SELECT * FROM accounts ORDER BY id", "SELECT balance, id FROM accounts WHERE balance >= 0 ORDER BY 1, 2",
         "SELECT * FROM receipts ORDER BY id", "SELECT token FROM receipts WHERE token >= -100 ORDER BY token"]


def draw_statement(generator):
    if generator.random() < 0.15:
        return generator.choice(TRANSACTION_STATEMENTS), []
    text = generator.choice(WRITES if generator.random() < 0.7 else OTHER_STATEMENTS)
    value = "x" if generator.random() < 0.02 else generator.randint(-9, 30)
    return text, [generator.randrange(2 * ACCOUNT_COUNT), value]


def test_pipelines_match_postgres(cluster, postgres):
    generator = random.Random(1)
    with SqlClient(cluster.dsn) as hexad, SqlClient(create_reference_database(postgres.dsn)) as reference:
        for client in (hexad, reference):
            client.execute_checked(SETUP)
            # A failed transaction block would refuse to prepare them.
            for text in WRITES + OTHER_STATEMENTS + TRANSACTION_STATEMENTS:
                client.prepare_for_pipelines(text)
        for _ in range(4 * PIPELINE_COUNT):
            statements = [draw_statement(generator) for _ in range(generator.randint(2, 6))]
            assert hexad.execute_pipeline(statements) == reference.execute_pipeline(statements), statements
            if generator.random() < 0.5:
                for query in ["COMMIT", *READS]:
                    assert hexad.execute_query(query) == reference.execute_query(query), statements


def run_pipelines(dsn, seed):
    """Returns the balance changes and the receipts that the server reported as committed."""
    generator = random.Random(seed)
    changes, receipts = collections.Counter(), []
    with SqlClient(dsn) as client:
        for index in range(PIPELINE_COUNT):
            statements = [
                (generator.choice([ADD_TO_BALANCE, WITHDRAW_IF_COVERED]), [account, generator.randint(-3, 10)])
                for account in generator.sample(range(ACCOUNT_COUNT), 3)
            ]
            # Clients advance together, so some of them compete for a receipt's id or token.
            statements.append((ADD_RECEIPT, [index * 20 + generator.randrange(20) for _ in range(2)]))
            responses = client.execute_pipeline(statements)
            assert responses[-1].sql_state in (None, "23505", "23514", "40P01"), responses[-1].message
            if responses[-1].sql_state is not None:
                continue
            for (text, (key, value)), response in zip(statements, responses, strict=True):
                if text == ADD_RECEIPT:
                    receipts.append((str(key), str(value)))
                elif response.command_tag == "UPDATE 1":
                    changes[key] += value if text == ADD_TO_BALANCE else -value
    return changes, receipts


def test_concurrent_pipelines_commit_what_they_report(cluster, route):
    with SqlClient(cluster.dsn) as client:
        client.execute_checked(SETUP)
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
            outcomes = list(pool.map(run_pipelines, [cluster.dsn] * CLIENT_COUNT, range(CLIENT_COUNT)))
        balances = [INITIAL_BALANCE + sum(changes[key] for changes, _ in outcomes) for key in range(ACCOUNT_COUNT)]
        receipts = sorted((receipt for _, receipts in outcomes for receipt in receipts), key=lambda row: int(row[0]))
        assert [client.execute_checked(query) for query in READS] == [
            [(str(account), str(balance), None) for account, balance in enumerate(balances)],
            [(str(balance), str(account)) for balance, account in sorted(zip(balances, range(ACCOUNT_COUNT)))],
            receipts,
            [(token,) for token in sorted({token for _, token in receipts}, key=int)],
        ]
        assert len({token for _, token in receipts}) == len(receipts) > 0
