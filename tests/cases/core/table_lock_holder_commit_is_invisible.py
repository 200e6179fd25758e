#!/usr/bin/python3
"""A READ COMMITTED transaction that has waited for a row's holder does not see that holder's commit.

The holder has run CREATE INDEX IF NOT EXISTS for an existing index of the row's table. The control omits that.
"""
import threading

from harness import Cluster, print_log, require_condition, run_case

ROUND_COUNT = 10
LOCK_STATEMENT = "SELECT id FROM accounts WHERE id = 1 FOR UPDATE"


def count_payments(connection, round_number, counts):
    """Locks the account, and appends the number of its payments in `round_number` to `counts`."""
    cursor = connection.execute(
        f"BEGIN; {LOCK_STATEMENT}; SELECT count(*) FROM payments WHERE round_number = {round_number}; COMMIT")
    cursor.nextset()
    cursor.nextset()
    counts.append(cursor.fetchone()[0])


def find_fault(is_control):
    with Cluster(nodes_per_site=2) as cluster:
        holder, waiter = cluster.open_connection(), cluster.open_connection()
        holder.execute("CREATE TABLE accounts (id int PRIMARY KEY, owner text); INSERT INTO accounts VALUES (1, 'a');"
                       "CREATE INDEX accounts_owner ON accounts (owner);"
                       "CREATE TABLE payments (round_number int PRIMARY KEY)")
        counts = []
        for round_number in range(ROUND_COUNT):
            holder.execute("BEGIN")
            if not is_control:
                holder.execute("CREATE INDEX IF NOT EXISTS accounts_owner ON accounts (owner)")
            holder.execute(LOCK_STATEMENT)
            holder.execute("INSERT INTO payments VALUES (%s)", [round_number])
            thread = threading.Thread(target=count_payments, args=(waiter, round_number, counts))
            thread.start()
            require_condition("a blocked session", lambda: cluster.try_statement(
                "SELECT count(blocking_pid) FROM pg_stat_activity") == 1, 10)
            holder.execute("COMMIT")
            thread.join()
        print_log("payments that the waiter counted in each round:", counts)
        require_condition("a count for each round", lambda: len(counts) == ROUND_COUNT, 0)
        if counts != [1] * ROUND_COUNT:
            return f"expected the lock holder's payment in every round, missed it in {counts.count(0)} of {ROUND_COUNT}"
        return None


run_case(find_fault)
