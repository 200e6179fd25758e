#!/usr/bin/python3
"""FOR UPDATE on a referenced row does not exclude new references, so a cascade deletes an acknowledged row.

Usage: for_update_admits_new_references.py BINARY [control]. The control inserts the entry before the row is locked.
"""
# xfail: known issue
from cases.sql.harness import Fault, encode_query, run_case, wait_until_blocked

INSERT_ENTRY = "INSERT INTO entries VALUES (1, 1, 500)"


def check_entry(cluster, is_control):
    closer, payer = cluster.open_connection(), cluster.open_connection()
    closer.run_query("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);"
                     "CREATE TABLE entries (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE,"
                     "                      amount int)")
    result = payer.run_query(INSERT_ENTRY) if is_control else None
    # The account is closed only if it has no entry.
    closer.run_query("BEGIN; SELECT id FROM accounts WHERE id = 1 FOR UPDATE")
    entry_count = closer.get_value("SELECT count(*) FROM entries WHERE account_id = 1")
    if not is_control:
        payer.send_messages(encode_query(INSERT_ENTRY))
        wait_until_blocked(cluster, payer, timeout=2)
    if entry_count == "0":
        closer.run_query("DELETE FROM accounts WHERE id = 1")
    closer.run_query("COMMIT")
    result = result or payer.read_result(check=False)
    rows = closer.run_query("SELECT * FROM entries").rows
    if result.sqlstate is None and not rows:
        raise Fault("the INSERT to wait and fail with 23503", f"tags={result.tags}, and the entry is deleted")


run_case(check_entry)
