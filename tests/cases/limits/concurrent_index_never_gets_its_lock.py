"""CREATE INDEX CONCURRENTLY never ends while write transactions of 50 ms overlap.

The control has transactions of 2 ms.
"""
# xfail: known issue
import threading
import time

from cases.support.script import print_log
from cases.support.sql_sessions import run_case, run_statement, start_cluster

WRITER_COUNT = 16
BUILD_TIMEOUT_S = 30


def find_fault(binary, is_control):
    transaction_duration_s = 0.002 if is_control else 0.05
    with start_cluster(binary) as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE TABLE payments (id bigserial PRIMARY KEY, amount int)")
        is_stopped = threading.Event()

        def insert_rows(writer_number):
            with cluster.open_connection() as writer:
                time.sleep(transaction_duration_s * writer_number / WRITER_COUNT)
                while not is_stopped.is_set():
                    with writer.transaction():
                        writer.execute("INSERT INTO payments (amount) VALUES (1)")
                        time.sleep(transaction_duration_s)
                    time.sleep(transaction_duration_s * writer_number / WRITER_COUNT)

        threads = [threading.Thread(target=insert_rows, args=(number,)) for number in range(WRITER_COUNT)]
        for thread in threads:
            thread.start()
        time.sleep(2)
        connection.execute(f"SET statement_timeout = '{BUILD_TIMEOUT_S}s'")
        start_time = time.monotonic()
        result = run_statement(connection, "CREATE INDEX CONCURRENTLY ON payments (amount)")
        summary = f"the build gave {result!r} after {time.monotonic() - start_time:.1f} s"
        is_stopped.set()
        for thread in threads:
            thread.join()
        print_log(summary)
        return None if result == "CREATE INDEX" else summary


run_case(find_fault)
