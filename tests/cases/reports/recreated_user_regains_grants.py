#!/usr/bin/python3
"""A restricted user gets the grants, roles and tables of a removed user with the same name.

Usage: recreated_user_regains_grants.py BINARY [control]. The control gives the new user another name.
A refusal of the removal or of the second creation also passes, as PostgreSQL refuses the removal.
"""
# xfail: known issue
import time

from cases.support.script import print_log, run_case
from small_cluster import create_cluster

PASSWORD = "second-password-1234"
STATEMENTS = {"grant": "SELECT count(*) FROM salaries", "role": "DELETE FROM entries", "ownership": "DROP TABLE notes"}


def find_fault(is_control):
    with create_cluster(replicas=0) as cluster:
        cluster.run_command("user", "create", "analyst", "--restricted")
        cluster.open_connection().execute("""
            CREATE TABLE salaries (amount int); CREATE TABLE entries (amount int); CREATE TABLE notes (note text);
            GRANT SELECT ON salaries TO analyst;
            CREATE ROLE cleaner; GRANT DELETE ON entries TO cleaner; GRANT cleaner TO analyst;
            ALTER TABLE notes OWNER TO analyst""")
        user = "auditor" if is_control else "analyst"
        for arguments in (("remove", "analyst"), ("create", user, "--restricted", "--password-stdin")):
            result = cluster.run_command("user", *arguments, input_text=PASSWORD + "\n", check=False)
            print_log(result.stdout, result.stderr)
            if result.returncode != 0:
                return None
        time.sleep(2.5)  # A user change takes effect within 2 s.
        results = {source: str(cluster.try_statement(statement, user=user, password=PASSWORD))
                   for source, statement in STATEMENTS.items()}
        return "; ".join(f"{source}: expected 42501 for {STATEMENTS[source]}, got {result}"
                         for source, result in results.items() if not result.startswith("ERROR 42501"))


run_case(find_fault)
