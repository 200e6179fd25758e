#!/usr/bin/python3
"""pg_dump on the writer pairs the schema after a migration with the rows before it, and exits with 0.

The migration moves a column's values to a new column, and commits while pg_dump waits for its table lock. The dump must
be the state before the migration, the state after it, or an error. The control commits before pg_dump starts.
"""
# xfail: known issue
import re
import subprocess

from cases.clients import harness
from integration.harness.postgres import BINARY_DIRECTORY

PG_DUMP = BINARY_DIRECTORY / "pg_dump"
MIGRATION = """ALTER TABLE payments ADD COLUMN amount_cents bigint; UPDATE payments SET amount_cents = amount * 100;
               ALTER TABLE payments DROP COLUMN amount"""
COMMITTED_STATES = ["(id, amount) 1\t10.50\n2\t20.00\n", "(id, amount_cents) 1\t1050\n2\t2000\n"]


def find_fault(binary, is_control):
    with harness.start_cluster(binary) as cluster:
        migrator, monitor = cluster.open_connection(), cluster.open_connection()
        migrator.execute("CREATE TABLE payments (id int PRIMARY KEY, amount numeric(12, 2))")
        migrator.execute("INSERT INTO payments VALUES (1, 10.5), (2, 20)")
        migrator.execute("BEGIN")
        migrator.execute(MIGRATION)
        if is_control:
            migrator.execute("COMMIT")
        dump = subprocess.Popen([PG_DUMP, cluster.dsn], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        cluster.extra_processes.append(dump)
        if not is_control:
            query = "SELECT count(*) FROM pg_stat_activity WHERE blocking_pid IS NOT NULL"
            if not harness.wait_until(lambda: monitor.execute(query).fetchone()[0] > 0, timeout=30):
                raise harness.SetupError("expected pg_dump to wait for the migration's lock within 30 s")
            migrator.execute("COMMIT")
        output, errors = dump.communicate(timeout=30)
    if dump.returncode != 0:
        if is_control:
            raise harness.SetupError(f"pg_dump exited with {dump.returncode}: {errors}")
        return None
    state = " ".join(re.search(r"COPY public.payments (\(.*?\)) FROM stdin;\n(.*?)\\\.\n", output, re.S).groups())
    return None if state in COMMITTED_STATES else f"expected an error or one of {COMMITTED_STATES}, got {state!r}"


harness.run_case(find_fault)
