"""If writers outpace CREATE INDEX CONCURRENTLY, each round of catching up is longer than the one before.

The control has the same load on a column that the index does not use.
"""
# xfail: known issue
import threading
import time

from cases.support.script import check_setup, print_log
from cases.support.sql_sessions import run_case, run_statement, start_cluster

ROW_COUNT = 64_000
WRITER_COUNT = 16
ROWS_PER_UPDATE = 50
MAX_PAUSE_S = 5
BUILD_TIMEOUT_S = 45


def find_fault(binary, is_control):
    with start_cluster(binary, cache_size="16MiB") as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE TABLE tokens (id int PRIMARY KEY, indexed text, other text)")
        for first_id in range(0, ROW_COUNT, 8000):
            connection.execute("INSERT INTO tokens SELECT id, repeat(md5(random()::text), 8) "
                               f"FROM generate_series({first_id}, {first_id + 7999}) id")
        column = "other" if is_control else "indexed"
        is_stopped, latencies_s, errors = threading.Event(), [0], []

        def update_rows(writer_number):
            row_count = ROW_COUNT // WRITER_COUNT
            with cluster.open_connection() as writer:
                offset = 0
                while not is_stopped.is_set():
                    first_id, start_time = writer_number * row_count + offset, time.monotonic()
                    result = run_statement(writer, f"UPDATE tokens SET {column} = repeat(md5(random()::text), 8) "
                                                   f"WHERE id >= {first_id} AND id < {first_id + ROWS_PER_UPDATE}")
                    if not result.startswith("UPDATE"):
                        return errors.append(result)
                    latencies_s.append(time.monotonic() - start_time)
                    offset = (offset + ROWS_PER_UPDATE) % row_count

        threads = [threading.Thread(target=update_rows, args=(number,)) for number in range(WRITER_COUNT)]
        for thread in threads:
            thread.start()
        time.sleep(3)
        connection.execute(f"SET statement_timeout = '{BUILD_TIMEOUT_S}s'")
        start_time = time.monotonic()
        result = run_statement(connection, "CREATE INDEX CONCURRENTLY ON tokens (indexed)")
        duration_s = time.monotonic() - start_time
        is_stopped.set()
        for thread in threads:
            thread.join()
        check_setup(not errors, f"an update failed: {errors[:1]}")
        summary = (f"the build of {ROW_COUNT} rows gave {result!r} after {duration_s:.1f} s; "
                   f"the slowest of {len(latencies_s)} updates took {max(latencies_s):.1f} s")
        print_log(summary)
        return summary if result != "CREATE INDEX" or max(latencies_s) > MAX_PAUSE_S else None


run_case(find_fault)
