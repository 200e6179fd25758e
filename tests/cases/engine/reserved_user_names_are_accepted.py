#!/usr/bin/python3
"""`hexad user create` must refuse the names "public" and "none", because SQL cannot refer to such users.

The control appends a suffix to both names.
"""
# xfail: known issue
import time

from cases.support.script import print_log
from cases.support.sql_sessions import run_case, run_statement, start_cluster

PASSWORD = "password_of_the_case"


def find_fault(binary, is_control):
    suffix = "_site" if is_control else ""
    faults = []
    with start_cluster(binary) as cluster, cluster.open_connection() as administrator:
        def create_user(name):
            return cluster.run_command("user", "create", name, "--restricted", "--password-stdin",
                                       input_text=PASSWORD + "\n", check=is_control).returncode == 0

        create_user("app")
        has_public_user, has_none_user = create_user("public" + suffix), create_user("none" + suffix)
        time.sleep(2.5)  # A user change takes effect within 2 s.
        administrator.execute("CREATE TABLE cards (number text PRIMARY KEY); INSERT INTO cards VALUES ('4111')")
        if has_none_user:
            administrator.execute(f'SET ROLE "none{suffix}"')
            if isinstance(result := run_statement(administrator, "SELECT number FROM cards"), list):
                faults.append(f"SET ROLE to the restricted user can read {result}")
            administrator.execute("RESET ROLE")
        if has_public_user:
            administrator.execute(f'GRANT SELECT ON cards TO "public{suffix}"')
            app = cluster.open_connection(user="app", password=PASSWORD)
            if isinstance(result := run_statement(app, "SELECT number FROM cards"), list):
                faults.append(f"a GRANT to one user lets another read {result}")
    print_log(f"has_public_user={has_public_user} has_none_user={has_none_user}")
    return "; ".join(faults)


if __name__ == "__main__":
    run_case(find_fault)
