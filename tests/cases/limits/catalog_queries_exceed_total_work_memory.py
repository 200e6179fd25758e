"""Concurrent queries on pg_attribute each build all of its rows, and total_work_memory does not count them.

The control sends the same queries one after another.
"""
# xfail: known issue
import collections
import threading
import time

from cases.support.script import check_setup, print_log
from cases.support.sql_sessions import run_case, run_statement, start_cluster

TABLE_COUNT = 500
COLUMN_COUNT = 30
CLIENT_COUNT = 100
TOTAL_WORK_MEMORY_MIB = 128
MAX_GROWTH_MIB = 4 * TOTAL_WORK_MEMORY_MIB
# ORMs send such a query for each model when a process starts.
QUERY = "SELECT attname, atttypid FROM pg_attribute WHERE attrelid = 'table_5'::regclass AND attnum > 0"


def find_fault(binary, is_control):
    settings = {"server.total_work_memory": f"{TOTAL_WORK_MEMORY_MIB}MiB"}
    with start_cluster(binary, settings=settings) as cluster, cluster.open_connection() as connection:
        columns = ", ".join(f"column_{number} int" for number in range(COLUMN_COUNT))
        for number in range(TABLE_COUNT):
            connection.execute(f"CREATE TABLE table_{number} (id int PRIMARY KEY, {columns})")
        check_setup(len(run_statement(connection, QUERY)) == COLUMN_COUNT + 1, "the query lacks columns of table_5")
        clients = [cluster.cleanup.enter_context(cluster.open_connection()) for _ in range(CLIENT_COUNT)]
        results = collections.Counter()

        def send_queries(connections):
            for client in connections:
                result = run_statement(client, QUERY)
                results[result[:5] if isinstance(result, str) else "rows"] += 1

        groups = [clients] if is_control else [[client] for client in clients]
        threads = [threading.Thread(target=send_queries, args=(group,)) for group in groups]
        initial_mib = peak_mib = cluster.get_resident_bytes("server-a1") >> 20
        for thread in threads:
            thread.start()
        while any(thread.is_alive() for thread in threads):
            peak_mib = max(peak_mib, cluster.get_resident_bytes("server-a1") >> 20)
            time.sleep(0.02)
        summary = (f"the writer grew from {initial_mib} to {peak_mib} MiB with total_work_memory="
                   f"{TOTAL_WORK_MEMORY_MIB}MiB; results: {dict(results)}")
        print_log(summary)
        return summary if peak_mib - initial_mib > MAX_GROWTH_MIB else None


run_case(find_fault)
