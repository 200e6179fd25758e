#!/usr/bin/python3
"""A statement that calls hexad_wait_for_lsn on a lagging replica must not read trees that the awaited commit dropped.

An error is also correct. The control waits in a statement of its own.
"""
# xfail: known issue
import threading
import time

from cases.support.script import print_log
from cases.support.sql_sessions import run_case, run_statement, start_cluster

SCHEMA_CHANGES = ["ALTER TABLE accounts ALTER note TYPE int USING 0", "DROP INDEX accounts_balance"]
READ = "SELECT count(*) FROM accounts WHERE balance > 0"


def read_after_lag(cluster, writer, replica, schema_change, is_control):
    writer.execute("""DROP TABLE IF EXISTS accounts; CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text);
        CREATE INDEX accounts_balance ON accounts (balance);
        INSERT INTO accounts SELECT n, n FROM generate_series(1, 100) n""")
    get_lsn = "SELECT hexad_last_commit_lsn()"
    replica.execute(f"SELECT hexad_wait_for_lsn({writer.execute(get_lsn).fetchone()[0]})")
    # The pause outlasts the writer's silence timeout, so the query starts before the replica has attached again.
    cluster.run_local("pause", "server-b1")
    time.sleep(4)
    writer.execute(schema_change)
    wait = f"SELECT hexad_wait_for_lsn({writer.execute(get_lsn).fetchone()[0]})"
    resumption = threading.Timer(0.3, cluster.run_local, ["resume", "server-b1"])
    resumption.start()
    if is_control:
        replica.execute(wait)
    result = run_statement(replica, READ if is_control else f"WITH waited AS ({wait}) SELECT ({READ}) FROM waited")
    resumption.join()
    print_log(schema_change, result)
    return result


def find_fault(binary, is_control):
    faults = set()
    with start_cluster(binary, replica_count=1) as cluster:
        with cluster.open_connection() as writer, cluster.open_connection(server="server-b1") as replica:
            for schema_change in SCHEMA_CHANGES * 2:
                result = read_after_lag(cluster, writer, replica, schema_change, is_control)
                if isinstance(result, list) and result != [(100,)]:
                    faults.add(f"after {schema_change}: expected [(100,)] or an error, got {result}")
    return "\n".join(sorted(faults))


if __name__ == "__main__":
    run_case(find_fault)
