#!/usr/bin/python3
"""A foreign key's action must not let a REPEATABLE READ transaction overwrite a commit that its snapshot lacks.

The control omits the statement that runs the action.
"""
# xfail: known issue
from cases.support.script import check_setup, print_log
from cases.support.sql_sessions import run_case, run_statement, start_cluster


def find_lost_update(first, second, is_control, action, parent_statement):
    first.execute(f"""DROP TABLE IF EXISTS accounts, plans;
        CREATE TABLE plans (id int PRIMARY KEY);
        CREATE TABLE accounts (id int PRIMARY KEY, plan_id int REFERENCES plans {action}, balance int);
        INSERT INTO plans VALUES (1); INSERT INTO accounts VALUES (1, 1, 100)""")
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    balance = first.execute("SELECT balance FROM accounts WHERE id = 1").fetchone()[0]
    check_setup(balance == 100, f"expected balance=100, got {balance}")
    second.execute("UPDATE accounts SET balance = balance + 50 WHERE id = 1")
    statements = [parent_statement] * (not is_control) + [f"UPDATE accounts SET balance = {balance + 10} WHERE id = 1"]
    results = [run_statement(first, statement) for statement in [*statements, "COMMIT"]]
    final_balance = second.execute("SELECT balance FROM accounts WHERE id = 1").fetchone()[0]
    print_log(action, results, f"balance={final_balance}")
    if final_balance != 150 or not any(result.startswith("40001") for result in results):
        return f"{action}: expected 40001 and balance=150, got {results} and balance={final_balance}"
    return None


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster, cluster.open_connection() as first, cluster.open_connection() as second:
        faults = [find_lost_update(first, second, is_control, *arguments)
                  for arguments in [("ON DELETE SET NULL", "DELETE FROM plans WHERE id = 1"),
                                    ("ON UPDATE CASCADE", "UPDATE plans SET id = 2 WHERE id = 1")]]
        return "; ".join(filter(None, faults))


if __name__ == "__main__":
    run_case(find_fault)
