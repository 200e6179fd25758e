#!/usr/bin/python3
"""With a deferred foreign key, a new reference does not wait for its parent's deletion, whose COMMIT then fails.

Usage: deferred_key_removal_admits_new_references.py BINARY [control]. The control's key is not deferred.
"""
from concurrent.futures import ThreadPoolExecutor, wait

from cases.support.sql_sessions import run_case, run_statement, start_cluster


def find_fault(binary, is_control):
    deferral = "" if is_control else "DEFERRABLE INITIALLY DEFERRED"
    with start_cluster(binary) as cluster, ThreadPoolExecutor(1) as executor:
        deleter, inserter = cluster.open_connection(), cluster.open_connection()
        deleter.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);"
                        f"CREATE TABLE entries (account int REFERENCES accounts {deferral})")
        deleter.execute("BEGIN; DELETE FROM accounts WHERE id = 1")
        insertion = executor.submit(run_statement, inserter, "INSERT INTO entries VALUES (1)")
        wait([insertion], timeout=2)
        commit_result = run_statement(deleter, "COMMIT")
        if commit_result != "COMMIT" or not insertion.result().startswith("23503"):
            return f"expected 23503 for the INSERT, and COMMIT; got {insertion.result()}, and {commit_result}"
    return None


run_case(find_fault)
