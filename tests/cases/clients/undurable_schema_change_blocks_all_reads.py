#!/usr/bin/python3
"""While a TRUNCATE of one table lacks its quorum, reads of other tables on the writer must not wait for it.

Three of six storage nodes are paused before the COMMIT. The control uses DELETE instead of TRUNCATE.
"""
import time

import harness

PAUSED_NODES = ["storage-b2", "storage-c1", "storage-c2"]
READS = [("read\\ committed", "SELECT balance FROM accounts WHERE id = 1", [(100,)]),
         ("repeatable\\ read", "SELECT 1", [(1,)])]


def find_fault(binary: str, is_control: bool) -> str | None:
    faults = []
    with harness.start_cluster(binary, settings={"server.commit_timeout": "5s"}) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE staging (id int);"
                           "INSERT INTO accounts VALUES (1, 100); INSERT INTO staging VALUES (1)")
        connection.execute("BEGIN; DELETE FROM staging" if is_control else "BEGIN; TRUNCATE staging")
        time.sleep(0.5)
        cluster.run_command("local", "pause", *PAUSED_NODES)
        outcome = harness.run_statement(connection, "COMMIT")
        if "outcome of the transaction is unknown" not in outcome:
            raise harness.SetupError(f"expected COMMIT to end in 08007, got {outcome}")
        for isolation, text, expected_rows in READS:
            reader = cluster.open_connection(options=f"-c default_transaction_isolation={isolation}")
            start_time = time.monotonic()
            result = harness.run_statement(reader, text)
            print(f"{text}: {result} after {time.monotonic() - start_time:.2f} s")
            if result != expected_rows:
                faults.append(f"expected {expected_rows} from {text!r}, got {result}")
    return "; ".join(faults) or None


harness.run_case(find_fault)
