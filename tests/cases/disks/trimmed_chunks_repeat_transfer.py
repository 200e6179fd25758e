#!/usr/bin/python3
"""A node with under two reserves of free space repeats its page transfer for as long as a light update load lasts.

Usage: trimmed_chunks_repeat_transfer.py BINARY [control]
The control leaves over two reserves free. Needs root.
"""
import os
import random
import threading
import time

from harness import MIB, NODES, Cluster, Fault, check_setup, insert_rows, print_log, run_case

RETURNING_NODE = "storage-c1"
ROW_COUNT = 20_000
RESERVE_MIB = int(os.environ.get("RESERVE_MIB", "100"))
REPAIR_RATE = os.environ.get("REPAIR_RATE", "3MiB")
COMMITS_PER_SECOND = int(os.environ.get("COMMITS_PER_SECOND", "8"))
SHOULD_WIPE = "WIPE" in os.environ


def update_rows(cluster: Cluster, stop_event: threading.Event) -> None:
    """Overwrites 200 random rows of 1 kB and one of 400 kB in each commit, which does not grow the database."""
    with cluster.open_connection() as connection:
        next_time = time.monotonic()
        while not stop_event.wait(max(0.0, next_time - time.monotonic())):
            next_time = time.monotonic() + 1 / COMMITS_PER_SECOND
            row_ids = ",".join(map(str, random.sample(range(ROW_COUNT), 200)))
            with connection.transaction():
                connection.execute(f"UPDATE archive SET body = %b WHERE id IN ({row_ids})", (os.urandom(1000),))
                connection.execute("UPDATE documents SET body = %b WHERE id = 0", (os.urandom(400_000),))


def check_case(cluster: Cluster, is_control: bool) -> None:
    cluster.start(repair_rate_under_load=REPAIR_RATE, retained_wal_size="256MiB", disk_reserve=f"{RESERVE_MIB}MiB")
    cluster.mount_disks(NODES, f"size={1000 if is_control else 400}m")
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE archive (id bigint PRIMARY KEY, body bytea)")
        for first_id in range(0, ROW_COUNT, 2000):
            insert_rows(connection, "archive", range(first_id, first_id + 2000))
    time.sleep(4)
    for node in NODES:  # The file replaces rows that never change. It leaves 1.95 reserves for the WAL and free space.
        filler_mib = 400 - cluster.get_file_mib(node) - int(1.95 * RESERVE_MIB)
        with open(f"{cluster.get_data_directory(node)}/filler", "wb") as file:
            for offset_mib in range(filler_mib):
                while cluster.get_free_mib(node) < 1.5 * RESERVE_MIB:
                    time.sleep(0.1)
                os.posix_fallocate(file.fileno(), offset_mib * MIB, MIB)
    with cluster.open_connection() as connection:  # Replaces the large WAL files that predate the filler.
        connection.execute("CREATE TABLE documents (id bigint PRIMARY KEY, body bytea)")
        insert_rows(connection, "documents", [0])
        for _ in range(100):
            connection.execute("UPDATE documents SET body = %b WHERE id = 0", (os.urandom(400_000),))
            time.sleep(0.02)
    cluster.run_command("local", "kill", RETURNING_NODE)
    for path in cluster.list_files(RETURNING_NODE, "*") if SHOULD_WIPE else []:
        if not path.endswith("filler"):
            os.remove(path)
    stop_event = threading.Event()
    thread = threading.Thread(target=update_rows, args=(cluster, stop_event))
    thread.start()
    try:
        time.sleep(8)
        cluster.run_command("local", "start", RETURNING_NODE)
        print_log(f"{RETURNING_NODE} has started")
        is_healthy = cluster.is_healthy(40)
        check_setup(thread.is_alive(), "the updates have failed")
        cluster.print_disks(f"under load: is_healthy={is_healthy}")
        print_log(cluster.get_status_text())
    finally:
        stop_event.set()
        thread.join()
    transfers = [line for line in cluster.read_log(RETURNING_NODE).splitlines() if "transferred the pages" in line]
    print_log("\n".join(transfers))
    if not is_healthy:
        raise Fault(
            f"{RETURNING_NODE} has not caught up after 40 s and {len(transfers)} complete transfers; "
            f"without load is_healthy={cluster.is_healthy(15)}"
        )


run_case(check_case, needs_mounts=True)
