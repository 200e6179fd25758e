"""An archiver whose clock is over an hour behind gives all commits one time, although the writer's clock is correct."""
# xfail: known issue
import time

from backup_support import (create_cluster, create_store_directory, get_backup_status, get_time, query_restore,
                            start_with_clock_offset, wait_for_backup)
from cases.support.script import print_log, require_condition, run_case


def find_fault(is_control):
    with create_store_directory() as directory:
        url = f"file://{directory}/store"
        with create_cluster(backup=url) as source:
            connection = source.open_connection()
            connection.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2), (3)")
            wait_for_backup(source)
            source.run_local("stop", "controller")
            start_with_clock_offset(source, "controller-a", "+0h" if is_control else "-2h")
            time.sleep(3)
            target_time = get_time()
            time.sleep(3)
            connection.execute("DELETE FROM orders")
            lsn = source.get_status()["durable_lsn"]
            require_condition("an archived DELETE", lambda: get_backup_status(source)["latest_lsn"] > lsn)
            source.run_local("start", "controller")
            source.run_local("stop", "controller-a")
            wait_for_backup(source)
            status = get_backup_status(source)
            print_log("backup status:", status["ranges"], "problem:", repr(status["problem"]))
            source.run_local("down")
            result = query_restore(source, url, "SELECT count(*) FROM orders", to_time=target_time.isoformat())
    if result != 3 and "out of the backup's range" not in str(result):
        return f"expected row_count=3 at {target_time}, 3 s before the DELETE began, or a refusal, got {result}"


run_case(find_fault)
