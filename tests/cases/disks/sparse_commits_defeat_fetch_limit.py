#!/usr/bin/python3
"""Commits over 0.5 s apart disable the limit on fetching held redo, so a returning node stays exhausted.

Usage: sparse_commits_defeat_fetch_limit.py BINARY [control]
The control has no updates during the catch-up. Needs root.
"""
# xfail: known issue
import os
import random
import threading
import time

from harness import Cluster, Fault, insert_rows, print_log, run_case, wait_until

RETURNING_NODES = os.environ.get("RETURNING_NODES", "storage-c1").split(",")
SEGMENT_COUNT = int(os.environ.get("SEGMENT_COUNT", "48"))
ROW_COUNT = int(os.environ.get("ROW_COUNT", "140000"))
HOT_UPDATE_COUNT = 4500
DISK_MIB = 400
UPDATE_INTERVAL_S = float(os.environ.get("UPDATE_INTERVAL_S", "0.7"))
UPDATE_ROW_COUNT = int(os.environ.get("UPDATE_ROW_COUNT", "200"))
BATCH_ROW_COUNT = 2000


def update_rows(cluster: Cluster, stop_event: threading.Event) -> None:
    """Changes one integer in UPDATE_ROW_COUNT random rows every UPDATE_INTERVAL_S, which does not grow the database."""
    while not stop_event.wait(UPDATE_INTERVAL_S):
        row_ids = ",".join(map(str, random.sample(range(ROW_COUNT), UPDATE_ROW_COUNT)))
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
    print_log(cluster.get_status()[:900])
    print(*cluster.read_log(RETURNING_NODES[0]).splitlines()[-6:], sep="\n")
    if not has_space and "RESTART" in os.environ:
        cluster.run_command("local", "kill", *RETURNING_NODES)
        cluster.run_command("local", "start", *RETURNING_NODES)
        print_log(f"after a restart: is_healthy={cluster.wait_until_healthy(15)}")
        cluster.print_disks("after a restart", RETURNING_NODES)
        cluster.run_command("local", "kill", "site-b")
        time.sleep(8)
    if not has_space:
        result = cluster.try_statement("INSERT INTO archive VALUES (-1, 'x')")
        raise Fault(f"{cluster.describe_disk(RETURNING_NODES[0])}; INSERT returns {result}")


run_case(check_case, needs_mounts=True)
