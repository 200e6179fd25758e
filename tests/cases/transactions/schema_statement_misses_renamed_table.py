#!/usr/bin/python3
"""ALTER SCHEMA RENAME skips a table that is renamed while it waits, which then belongs to no schema.

Usage: schema_statement_misses_renamed_table.py BINARY [control]. The control renames a column instead.
"""
from cases.sql.harness import Fault, encode_query, run_case, wait_until_blocked


def check_table(cluster, is_control):
    first, second = cluster.open_connection(), cluster.open_connection()
    first.run_query("DROP SCHEMA IF EXISTS staging, ledger CASCADE; CREATE SCHEMA staging;"
                    "CREATE TABLE staging.imports (id int PRIMARY KEY); INSERT INTO staging.imports VALUES (1)")
    first.run_query(f"BEGIN; ALTER TABLE staging.imports RENAME {'id TO number' if is_control else 'TO entries'}")
    second.send_messages(encode_query("ALTER SCHEMA staging RENAME TO ledger"))
    wait_until_blocked(cluster, second, timeout=2)
    first.run_query("COMMIT")
    schema = "staging" if second.read_result(check=False).sqlstate else "ledger"
    table = f"{schema}.{'imports' if is_control else 'entries'}"
    result = first.run_query(f"SELECT * FROM {table}", check=False)
    orphans = first.run_query("SELECT relname FROM pg_class WHERE relnamespace NOT IN (SELECT oid FROM "
                              "pg_namespace)").rows
    if result.rows != [("1",)] or orphans:
        raise Fault(f"one row in {table}", f"sqlstate={result.sqlstate}, and relations without a schema: {orphans}")


run_case(check_table)
