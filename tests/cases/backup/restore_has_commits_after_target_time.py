"""Acknowledged commits that a lagging successor reads from the storage nodes get the time of an earlier commit."""
# xfail: known issue
import os
import signal
import time

from backup_support import (create_cluster, create_store_directory, get_backup_status, get_time, query_restore,
                            wait_for_backup)
from cases.support.script import check_setup, print_log, run_case


def find_fault(is_control):
    with create_store_directory() as directory:
        url = f"file://{directory}/store"
        with create_cluster(backup=url, cache_size="256MiB") as source:
            connection = source.open_connection()
            connection.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2), (3);"
                               "CREATE TABLE documents (contents bytea)")
            wait_for_backup(source)
            writer_pid, replica_pid = source.get_pid("server-a1"), source.get_pid("server-b1")
            connection.execute("BEGIN")
            for _ in range(16):
                connection.execute("INSERT INTO documents VALUES (%b)", [os.urandom(1_000_000)])

            # The commit exceeds the socket buffers, so the stalled replica lacks everything after it.
            start_time = time.monotonic()
            if not is_control:
                os.kill(replica_pid, signal.SIGSTOP)
            connection.execute("COMMIT")
            target_time = get_time()
            time.sleep(0.3)
            connection.execute("DELETE FROM orders")
            print_log(f"the DELETE is acknowledged; the replica lags by {time.monotonic() - start_time:.1f} s")
            if is_control:
                time.sleep(1)
            os.kill(writer_pid, signal.SIGKILL)
            os.kill(replica_pid, signal.SIGCONT)

            check_setup(source.open_connection(timeout=60).execute("SELECT count(*) FROM orders").fetchone() == (0,),
                        "expected the successor to have the DELETE")
            wait_for_backup(source)
            print_log("gap_count:", get_backup_status(source)["gap_count"])
            source.run_local("down")
            result = query_restore(source, url, "SELECT count(*) FROM orders", to_time=target_time.isoformat())
    if result != 3 and "out of the backup's range" not in str(result):
        return f"expected row_count=3 at {target_time}, 0.3 s before the DELETE began, got {result}"


run_case(find_fault)
