"""Ledger transactions as ordinary applications send them: one statement for each round trip, as pgbench scripts.

Every transaction of a workload's first script adds one row to `postings`, and every script keeps the sum of the
wallets' balances and fees equal to the sum of the postings' amounts.
"""

import random
from dataclasses import dataclass

ACCOUNT_COUNT = 100_000
QUEUE_COUNT = 256
INITIAL_QUEUE_LENGTH = 100
SWEEP_ROW_COUNT = 1000
DOCUMENT = random.Random(0).randbytes(2000).hex()

ACCOUNTS = "CREATE TABLE wallets (id int PRIMARY KEY, balance bigint NOT NULL, fees bigint NOT NULL)"
ENTRY_COLUMNS = "account_id int NOT NULL, amount bigint NOT NULL"
VARIABLES = rf"""\set account random(1, {ACCOUNT_COUNT})
\set other random(1, {ACCOUNT_COUNT})
\set id random(1, 9000000000000000000)
\set amount random(1, 1000)
"""
CREDIT = "UPDATE wallets SET balance = balance + :amount WHERE id = :account"


@dataclass(frozen=True)
class Workload:
    schema: str
    script: str
    # Runs as one transaction in a thousand.
    background_script: str = ""


WORKLOADS = {
    # Each statement returns a row, as with an ORM.
    "withdrawals": Workload(f"CREATE TABLE postings (id bigint PRIMARY KEY, {ENTRY_COLUMNS})", f"""
        SELECT balance FROM wallets WHERE id = :other;
        BEGIN;
        SELECT balance FROM wallets WHERE id = :account FOR UPDATE;
        {CREDIT} RETURNING balance;
        INSERT INTO postings VALUES (:id, :account, :amount) RETURNING id;
        COMMIT;"""),
    "documents": Workload(f"CREATE TABLE postings (id bigint PRIMARY KEY, {ENTRY_COLUMNS}, document text)", f"""
        BEGIN;
        INSERT INTO postings VALUES (:id, :account, :amount, '{DOCUMENT}');
        {CREDIT};
        COMMIT;
        SELECT document FROM postings WHERE id = :id;"""),
    "queues": Workload(f"CREATE TABLE postings (id bigint PRIMARY KEY, {ENTRY_COLUMNS})", rf"""
        BEGIN;
        SELECT position FROM jobs WHERE queue = :client_id ORDER BY position LIMIT 1 FOR UPDATE \gset
        \set next :position + {INITIAL_QUEUE_LENGTH}
        DELETE FROM jobs WHERE queue = :client_id AND position = :position;
        INSERT INTO jobs VALUES (:client_id, :next);
        {CREDIT};
        INSERT INTO postings VALUES (:id, :account, :amount);
        COMMIT;"""),
    # Reads between the writes, at one snapshot.
    "statements": Workload(f"CREATE TABLE postings (id bigint, {ENTRY_COLUMNS}, PRIMARY KEY (account_id, id))", f"""
        BEGIN ISOLATION LEVEL REPEATABLE READ;
        SELECT balance FROM wallets WHERE id = :account;
        INSERT INTO postings VALUES (:id, :account, :amount);
        SELECT id, amount FROM postings WHERE account_id = :account ORDER BY id DESC LIMIT 10;
        {CREDIT};
        SELECT balance FROM wallets WHERE id = :other;
        COMMIT;"""),
    "sweeps": Workload(f"CREATE TABLE postings (id bigint PRIMARY KEY, {ENTRY_COLUMNS})", f"""
        BEGIN;
        {CREDIT} RETURNING balance;
        INSERT INTO postings VALUES (:id, :account, :amount);
        COMMIT;""", rf"""
        \set last :account + {SWEEP_ROW_COUNT - 1}
        UPDATE wallets SET balance = balance - 1, fees = fees + 1 WHERE id BETWEEN :account AND :last;"""),
    "indexes": Workload(f"""
        CREATE TABLE postings (id bigint PRIMARY KEY, {ENTRY_COLUMNS}, reference bigint UNIQUE, merchant int);
        CREATE INDEX ON postings (account_id, id);
        CREATE INDEX ON postings (merchant, amount)""", rf"""
        \set reference random(1, 9000000000000000000)
        BEGIN;
        SELECT id FROM postings WHERE reference = :reference;
        INSERT INTO postings VALUES (:id, :account, :amount, :reference, :other) RETURNING id;
        {CREDIT};
        COMMIT;"""),
}
