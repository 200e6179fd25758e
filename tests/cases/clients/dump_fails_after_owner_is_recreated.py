#!/usr/bin/python3
"""A dump does not restore once the owner of a table with a grant has been removed and created again.

Usage: dump_fails_after_owner_is_recreated.py BINARY [control]. The control does not create the user again.
"""
import subprocess
import time

from cases.support.script import check_setup, print_log
from cases.support.sql_sessions import run_case, start_cluster
from integration.harness.postgres import BINARY_DIRECTORY


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster:
        cluster.run_command("user", "create", "migrator")
        cluster.open_connection().execute("""
            CREATE TABLE entries (id int PRIMARY KEY); INSERT INTO entries VALUES (1);
            ALTER TABLE entries OWNER TO migrator; GRANT SELECT ON entries TO PUBLIC""")
        cluster.run_command("user", "remove", "migrator")
        if not is_control:
            cluster.run_command("user", "create", "migrator")
        time.sleep(2.5)  # A user change takes effect within 2 s.
        dump = subprocess.run([BINARY_DIRECTORY / "pg_dump", cluster.dsn], capture_output=True, text=True)
        check_setup(dump.returncode == 0, f"pg_dump failed: {dump.stderr}")
        print_log([line for line in dump.stdout.splitlines() if line.startswith(("GRANT", "REVOKE"))])
        cluster.open_connection().execute("DROP TABLE entries")
        restore = subprocess.run([BINARY_DIRECTORY / "psql", "-1", "-v", "ON_ERROR_STOP=1", cluster.dsn],
                                 input=dump.stdout, capture_output=True, text=True)
        return restore.returncode != 0 and f"expected the dump to restore, got {restore.stderr.strip()}"


run_case(find_fault)
