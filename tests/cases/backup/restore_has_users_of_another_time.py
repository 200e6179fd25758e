"""A change of the users while no controller runs is dated to the start of that outage."""
import time

from backup_support import (create_cluster, create_restored_cluster, create_store_directory, get_backup_status,
                            get_time,
                            wait_for_backup)
from cases.support.script import check_setup, run_case


def find_fault(is_control):
    with create_store_directory() as directory:
        url = f"file://{directory}/store"
        with create_cluster(backup=url) as source:
            connection = source.open_connection()
            connection.execute("CREATE TABLE orders (id int PRIMARY KEY)")
            source.run_command("user", "create", "payments")
            for _ in range(2):
                wait_for_backup(source)
            if not is_control:
                source.run_local("stop", "controller")
            connection.execute("INSERT INTO orders VALUES (1)")
            target_time = get_time()
            for row_id in range(2, 52):
                time.sleep(0.1)
                connection.execute("INSERT INTO orders VALUES (%s)", [row_id])
            source.run_command("user", "remove", "payments")
            source.run_command("user", "create", "later_user")
            source.run_local("start", "controller")
            wait_for_backup(source)
            check_setup(get_backup_status(source)["gap_count"] == 0, "expected gap_count=0")
            source.run_local("down")
            with create_restored_cluster(source, url, to_time=target_time.isoformat()) as restored:
                check_setup(restored.try_statement("SELECT count(*) FROM orders") == 1, "expected row_count=1")
                names = [line.split()[0] for line in restored.run_command("user", "list").stdout.splitlines()]
    if "payments" not in names or "later_user" in names:
        return f"expected the users hexad and payments, as 5 s before the change, got {names}"


run_case(find_fault)
