#!/usr/bin/python3
"""VALIDATE CONSTRAINT accepts a foreign key although a row violates it, if that row's primary key changes meanwhile.

Usage: validate_foreign_key_misses_moved_row.py BINARY [control]. The control updates another column of that row.
"""
import time

from cases.sql.harness import Fault, encode_query, run_case
from cases.support.script import check_setup

BATCH_COUNT, BATCH_ROW_COUNT = 20, 200_000
ORPHAN_ID = 2_000_000_000


def check_validation(cluster, is_control):
    validator, writer = cluster.open_connection(), cluster.open_connection()
    writer.run_query("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(0, "
                     "99999);"
                     "CREATE TABLE entries (id int PRIMARY KEY, account_id int, amount int)")
    for first_id in range(1, BATCH_COUNT * BATCH_ROW_COUNT, BATCH_ROW_COUNT):
        writer.run_query("INSERT INTO entries SELECT id, id::bigint * 7919 % 100000, 0 "
                         f"FROM generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) id")
    writer.run_query(f"INSERT INTO entries VALUES ({ORPHAN_ID}, -1, 0)")
    writer.run_query("ALTER TABLE entries ADD CONSTRAINT has_account FOREIGN KEY (account_id) REFERENCES accounts "
                     "NOT VALID")
    validator.send_messages(encode_query("ALTER TABLE entries VALIDATE CONSTRAINT has_account"))
    time.sleep(0.1)
    writer.run_query(f"UPDATE entries SET {'amount = 1' if is_control else 'id = 0'} WHERE id = {ORPHAN_ID}")
    sqlstate = validator.read_result(check=False).sqlstate
    is_validated = writer.get_value("SELECT convalidated FROM pg_constraint WHERE conname = 'has_account'")
    orphans = writer.run_query("SELECT id FROM entries WHERE account_id = -1").rows
    check_setup(len(orphans) == 1, f"expected one row with account_id=-1, got {orphans}")
    if (sqlstate, is_validated) != ("23503", "f"):
        raise Fault("sqlstate=23503", f"sqlstate={sqlstate}, convalidated={is_validated}, and the orphan row {orphans}")


run_case(check_validation)
