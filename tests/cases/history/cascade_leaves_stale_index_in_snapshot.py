#!/usr/bin/python3
"""After a foreign key's action under REPEATABLE READ, a secondary index must agree with its table.

Failing with 40001, as PostgreSQL does, is also correct. The control runs the transaction under READ COMMITTED.
"""
# xfail: known issue
from cases.support.script import print_log
from cases.support.sql_sessions import run_case, run_statement, start_cluster


def run_after_action(first, second, is_control, action, statement):
    """Returns the result of `statement`, or None if the transaction has failed with 40001."""
    first.execute(f"""DROP TABLE IF EXISTS payments, batches;
        CREATE TABLE batches (id int PRIMARY KEY);
        CREATE TABLE payments (id int PRIMARY KEY, batch_id int REFERENCES batches ON DELETE {action}, state text);
        CREATE INDEX ON payments (state);
        INSERT INTO batches VALUES (1); INSERT INTO payments VALUES (1, 1, 'pending');
        INSERT INTO payments SELECT n, NULL, 'void ' || n FROM generate_series(2, 5000) n""")
    first.execute(f"BEGIN ISOLATION LEVEL {'READ COMMITTED' if is_control else 'REPEATABLE READ'}")
    first.execute("SELECT * FROM batches")
    second.execute("UPDATE payments SET state = 'settled' WHERE id = 1")
    results = [run_statement(first, text) for text in ["DELETE FROM batches WHERE id = 1", statement, "COMMIT"]]
    print_log(action, statement, results)
    return None if any(str(result).startswith("40001") for result in results) else results[1]


def find_fault(binary, is_control):
    faults = []
    with start_cluster(binary) as cluster, cluster.open_connection() as first, cluster.open_connection() as second:
        for action, statement, expected in [
                ("SET NULL", "DELETE FROM payments WHERE state = 'pending' RETURNING id, state", []),
                ("SET NULL", "SELECT id, batch_id FROM payments WHERE state = 'settled'", [(1, None)]),
                ("CASCADE", "SELECT count(*) FROM payments WHERE state = 'pending'", [(0,)]),
                ("CASCADE", "SELECT * FROM payments WHERE state = 'pending'", [])]:
            if (result := run_after_action(first, second, is_control, action, statement)) not in (None, expected):
                faults.append(f"after ON DELETE {action}, {statement}: expected {expected} or 40001, got {result}")
    return "\n".join(faults)


if __name__ == "__main__":
    run_case(find_fault)
