#!/usr/bin/python3
"""A node with many segments returns during a snapshot and light updates, and stays exhausted after both have ended.

Usage: many_segments_block_materialization.py BINARY [control]
The control has no updates during the catch-up. Needs root.
"""
import os
import random
import threading
import time

from harness import Cluster, Fault, insert_rows, print_log, run_case, wait_until

RETURNING_NODES = os.environ.get("RETURNING_NODES", "storage-c1").split(",")
SEGMENT_COUNT = int(os.environ.get("SEGMENT_COUNT", "48"))
ROW_COUNT = int(os.environ.get("ROW_COUNT", "100000"))
HOT_UPDATE_COUNT = 4500
DISK_MIB = 400
BATCH_ROW_COUNT = 2000


def update_rows(cluster: Cluster, stop_event: threading.Event) -> None:
    """Changes one integer in 200 random rows every 50 ms, which does not grow the database."""
    while not stop_event.wait(0.05):
        row_ids = ",".join(map(str, random.sample(range(ROW_COUNT), 200)))
        cluster.try_statement(f"UPDATE archive SET version = 1 + version WHERE id IN ({row_ids})")


def check_case(cluster: Cluster, is_control: bool) -> None:
    cluster.start(SEGMENT_COUNT, redo_memory="1GiB", retained_wal_size="256MiB", max_redo_age="60s",
                  disk_reserve="64MiB")
    cluster.mount_disks(RETURNING_NODES, f"size={DISK_MIB}m")
    cluster.run_command("local", "kill", *RETURNING_NODES)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE archive (id bigint PRIMARY KEY, body bytea, version bigint DEFAULT 0)")
        connection.execute("CREATE TABLE sessions (id bigint PRIMARY KEY, body bytea)")
        insert_rows(connection, "sessions", range(32), 1800)
        reader = cluster.open_connection()
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("SELECT count(*) FROM archive")
        print_log("the snapshot has begun")
        for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
            insert_rows(connection, "archive (id, body)", range(first_id, first_id + BATCH_ROW_COUNT))
        for _ in range(HOT_UPDATE_COUNT):
            with connection.transaction():
                rows = [(os.urandom(1800), row_id) for row_id in range(32)]
                connection.cursor().executemany("UPDATE sessions SET body = %b WHERE id = %s", rows)
    stop_event = threading.Event()
    if not is_control:
        threading.Thread(target=update_rows, args=(cluster, stop_event), daemon=True).start()
    cluster.run_command("local", "start", *RETURNING_NODES)
    for _ in range(5):
        time.sleep(3)
        cluster.print_disks("during the snapshot", RETURNING_NODES)
    stop_event.set()
    reader.close()
    time.sleep(5)
    has_space = wait_until(lambda: all(cluster.get_space_level(node) == "SUFFICIENT" for node in RETURNING_NODES), 25)
    cluster.print_disks("without snapshot and load", ["storage-a1", *RETURNING_NODES])
    print_log(cluster.get_status_text()[:900])
    print(*cluster.read_log(RETURNING_NODES[0]).splitlines()[-6:], sep="\n")
    if not has_space and "RESTART" in os.environ:
        cluster.run_command("local", "kill", *RETURNING_NODES)
        cluster.run_command("local", "start", *RETURNING_NODES)
        print_log(f"after a restart: is_healthy={cluster.is_healthy(45)}")
        cluster.print_disks("after a restart", RETURNING_NODES)
        cluster.run_command("local", "kill", "site-b")
        time.sleep(8)
    if not has_space:
        result = cluster.try_statement("INSERT INTO archive VALUES (-1, 'x')")
        raise Fault(f"{cluster.describe_disk(RETURNING_NODES[0])}; INSERT returns {result}")


run_case(check_case, needs_mounts=True)
