#!/usr/bin/python3
"""A prepared join must keep returning its rows while another session creates an index.

Each open portal holds a shared plan, so each Bind plans the statement once more. The control creates the index
before the Binds.
"""
# xfail: known issue
import threading
import time

from cases.sql.harness import SYNC, Fault, encode_bind, encode_execute, encode_parse, run_case
from cases.support.script import print_log

PORTAL_COUNT = 400
TIMEOUT_SECONDS = 30
FILLER = " AND ".join(f"id <> {-number}" for number in range(1, 11))
QUERY = f"""SELECT entries.id FROM (SELECT id FROM accounts WHERE {FILLER}) AS open_accounts
    JOIN entries ON entries.account_id = open_accounts.id WHERE entries.batch = $1"""


def check_case(cluster, is_control):
    reader, administrator = cluster.open_connection(), cluster.open_connection()
    administrator.run_query("""CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
        CREATE TABLE entries (id int PRIMARY KEY, account_id int, batch int);
        INSERT INTO entries VALUES (1, 1, 7), (2, 1, 7)""")
    reader.run_messages(encode_parse("join", QUERY))
    requests = b"".join(encode_bind(f"p{index}", "join", ["7"]) + encode_execute(f"p{index}", row_limit=1)
                        for index in range(PORTAL_COUNT))
    deadline, attempt_count = time.monotonic() + TIMEOUT_SECONDS / (3 if is_control else 1), 0
    while time.monotonic() < deadline:
        attempt_count += 1
        reader.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM entries")
        creation = threading.Thread(target=administrator.run_query, args=["CREATE INDEX batches ON entries (batch)"])
        if is_control:
            creation.start()
            creation.join()
        reader.send_messages(requests, SYNC)
        if not is_control:
            creation.start()
        result = reader.read_result()
        creation.join()
        if len(result.rows) != PORTAL_COUNT:
            print_log(f"attempt_count={attempt_count}")
            raise Fault(f"a row from each of {PORTAL_COUNT} portals", f"{len(result.rows)} rows and {result.tags}")
        reader.run_query("COMMIT")
        administrator.run_query("DROP INDEX batches")
    print_log(f"attempt_count={attempt_count}")


run_case(check_case)
