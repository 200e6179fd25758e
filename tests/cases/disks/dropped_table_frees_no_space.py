#!/usr/bin/python3
"""On low disks, dropping a table with under 1/16 of the data frees no space, and growth stays refused.

Usage: dropped_table_frees_no_space.py BINARY [control] (as root, for six 480 MiB tmpfs mounts)
The table has 1/20 of the data, which is over twice the 8 MiB that ends the refusal. In the control it has 1/5.
"""
from harness import NODES, Fault, check_setup, fill_until_refused, insert_rows, run_case, wait_until

BATCH_ROW_COUNT = 1000
RECOVERY_TIMEOUT = 40


def check_case(cluster, is_control):
    batch_period = 5 if is_control else 20
    cluster.start(disk_reserve="64MiB")
    cluster.mount_disks(NODES, "size=480m")
    with cluster.open_connection() as connection:
        for table in ("events", "payments"):
            connection.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY, body bytea)")
        batch_count = fill_until_refused(
            lambda index: insert_rows(
                connection,
                "payments" if index % batch_period else "events",
                range(index * BATCH_ROW_COUNT, (index + 1) * BATCH_ROW_COUNT),
            )
        )
    cluster.print_disks("growth is refused")
    old_free_mib = cluster.get_free_mib(NODES[0])
    result = cluster.try_statement("DROP TABLE events")
    check_setup(result == "DROP TABLE", f"DROP TABLE on low disks returned {result}")

    statement = "INSERT INTO payments VALUES (-1, NULL)"
    is_inserted = wait_until(lambda: cluster.try_statement(statement) == "INSERT 0 1", RECOVERY_TIMEOUT, interval=1)
    cluster.print_disks("after DROP TABLE")
    if not is_inserted:
        raise Fault(
            f"expected an INSERT to commit within {RECOVERY_TIMEOUT} s of dropping {batch_count // batch_period} MB, "
            f"got free_mib={old_free_mib} before, {cluster.get_free_mib(NODES[0])} after, and "
            f"{cluster.try_statement(statement)}"
        )


run_case(check_case, needs_mounts=True)
