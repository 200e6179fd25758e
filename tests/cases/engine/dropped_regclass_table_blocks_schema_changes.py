#!/usr/bin/python3
"""After a table is dropped, a table whose default named it as a regclass must still accept schema changes, and
its dump must restore.

The control does not drop the table.
"""
# xfail: known issue
import subprocess

from cases.sql.harness import Fault, run_case

PG_DUMP = "/usr/lib/postgresql/15/bin/pg_dump"
CHANGES = ("ALTER TABLE audit ADD COLUMN note text", "CREATE INDEX ON audit (source)")


def check_case(cluster, is_control):
    connection = cluster.open_connection()
    connection.run_query("""CREATE TABLE orders (id int PRIMARY KEY);
        CREATE TABLE audit (id int PRIMARY KEY, source text DEFAULT 'orders'::regclass::text)""")
    if not is_control:
        connection.run_query("DROP TABLE orders CASCADE")
    results = [connection.run_query(text, check=False) for text in CHANGES]
    dump = subprocess.run([PG_DUMP, "--no-owner", "--table=audit", "--section=pre-data", cluster.dsn],
                          capture_output=True, text=True, check=True).stdout
    connection.run_query("DROP TABLE audit")
    # Lines that start with a backslash are psql's commands.
    definition = "\n".join(line for line in dump.splitlines() if not line.startswith("\\"))
    results.append(connection.run_query(definition, check=False))
    if errors := [f"{result.sqlstate} {result.message}" for result in results if result.sqlstate]:
        raise Fault("no error", errors)


run_case(check_case)
