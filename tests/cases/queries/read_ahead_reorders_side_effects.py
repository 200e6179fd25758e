#!/usr/bin/python3
"""After a cache miss, a statement evaluates a batch of rows ahead, which changes the values that it stores.

Usage: read_ahead_reorders_side_effects.py BINARY [control]. The control keeps the writer's cache warm.
"""
# xfail: known issue
import os

from cases.sql.harness import WRITER, wait_until
from query_cases import Fault, run_case, run_statement

# A thread reads ahead during the 32 transactions that follow a cache miss.
WARM_TRANSACTION_COUNT = 100
SETUP = """
CREATE TABLE orders (id int PRIMARY KEY, note text);
INSERT INTO orders SELECT n, repeat('x', 400) FROM generate_series(1, 20000) n;
CREATE SEQUENCE invoice_numbers;
CREATE TABLE invoices (number bigint PRIMARY KEY, reference text DEFAULT 'INV-' || currval('invoice_numbers'))
"""


def try_open_connection(cluster):
    try:
        return cluster.open_connection()
    except OSError:
        return None


def check_references(cluster, is_control):
    session = cluster.open_connection()
    session.run_query(SETUP)
    if is_control:
        for _ in range(WARM_TRANSACTION_COUNT):
            session.run_query("SELECT note FROM orders WHERE id = 1")
    elif "REFERENCE_DSN" not in os.environ:
        cluster.run_local("kill", WRITER)
        cluster.run_local("start", WRITER)
        session = wait_until(lambda: try_open_connection(cluster), timeout=60)
    session.run_query("INSERT INTO invoices (number) SELECT nextval('invoice_numbers') FROM orders WHERE id % 200 = 0")
    rows = run_statement(session, "SELECT count(*) FROM invoices WHERE reference <> 'INV-' || number")
    if rows != [("0",)]:
        raise Fault("no invoice with the reference of another", f"{rows[0][0]} of 100")


run_case(check_references)
