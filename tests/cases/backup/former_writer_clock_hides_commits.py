"""After a writer whose clock was ahead, a restore to a time lacks the commits of a successor with a correct clock."""
# xfail: known issue
import time

from backup_support import (create_cluster, create_store_directory, get_backup_status, get_time, query_restore,
                            start_with_clock_offset)
from cases.support.script import print_log, require_condition, run_case

ROW_COUNT = 20


def wait_for_archived_log(cluster):
    lsn = cluster.get_status()["durable_lsn"]
    require_condition(f"a backup beyond LSN {lsn}", lambda: (get_backup_status(cluster)["latest_lsn"] or 0) > lsn + 1)


def find_fault(is_control):
    with create_store_directory() as directory:
        url = f"file://{directory}/store"
        with create_cluster(backup=url) as source:
            source.open_connection().execute("CREATE TABLE orders (id int PRIMARY KEY)")
            source.run_local("stop", "server-b1")
            start_with_clock_offset(source, "server-b1", "+0m" if is_control else "+30m")
            require_condition("a healthy cluster", lambda: source.is_healthy(5))
            source.run_command("switchover", "--to", "server-b1")
            wait_for_archived_log(source)
            source.run_command("switchover", "--to", "server-a1")
            connection = source.open_connection(timeout=30)
            for row_id in range(ROW_COUNT):
                connection.execute("INSERT INTO orders VALUES (%s)", [row_id])
                time.sleep(0.1)
            target_time = get_time()
            wait_for_archived_log(source)
            status = get_backup_status(source)
            print_log("backup status:", status["ranges"], "problem:", repr(status["problem"]))
            source.run_local("down")
            result = query_restore(source, url, "SELECT count(*) FROM orders", to_time=target_time.isoformat())
    if result != ROW_COUNT and "out of the backup's range" not in str(result):
        return f"expected row_count={ROW_COUNT} at {target_time}, or a refusal, got {result}"


run_case(find_fault)
