#!/usr/bin/python3
"""While a replica's snapshot holds more redo than `redo_memory`, each page read of the writer scans the excess WAL.

One idle REPEATABLE READ transaction stays open on a replica during 120 MB of small commits. The writer then scans an
uncached 8 MB table. The control ends the replica's transaction before those commits.
"""
import os
import threading
import time

import psycopg

from harness import Cluster, print_log, run_case

SETTINGS = ("server.max_snapshot_age=1h", "server.max_spin_duration=0us", "storage.max_spin_duration=0us")
ROW_COUNT = 8000
MAX_SCAN_SECONDS = 5


def load_table(connection, name, row_count):
    connection.execute(f"CREATE TABLE {name} (id bigint PRIMARY KEY, body text)")
    for first_id in range(0, row_count, 2000):
        with connection.cursor().copy(f"COPY {name} FROM STDIN") as copy:
            copy.write("".join(f"{row_id}\t{'x' * 1000}\n" for row_id in range(first_id, first_id + 2000)))


def evict_cache(connection):
    """Updates rows on more pages than the writer's cache has frames."""
    for first_id in range(0, 24000, 1000):
        connection.execute("UPDATE filler SET body = body WHERE id BETWEEN %s AND %s", [first_id, first_id + 999])


def run_commits(cluster, stop_event, results):
    while not stop_event.wait(0.1):
        start_time = time.monotonic()
        result = cluster.try_statement("UPDATE items SET body = 'probe' WHERE id = 0")
        results.append((time.monotonic() - start_time, result))


def find_fault(is_control):
    cluster = Cluster(nodes_per_site=2, replica_count=1, settings=SETTINGS)
    overrides = {"128MiB": "16MiB", "storage.redo_memory=128MiB": "storage.redo_memory=64MiB"}
    cluster.up_arguments = [overrides.get(argument, argument) for argument in cluster.up_arguments]
    with cluster:
        cluster.create_rows(10)
        writer = cluster.open_connection()
        load_table(writer, "accounts", ROW_COUNT)
        load_table(writer, "filler", 24000)
        evict_cache(writer)
        replica = psycopg.connect(cluster.run_command("dsn", "--server", "server-b1").stdout.strip(), autocommit=True)
        replica.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        replica.execute("SELECT 1")
        if is_control:
            replica.execute("COMMIT")
        for _ in range(1200):
            writer.execute("UPDATE items SET body = %s WHERE id = 1", [os.urandom(50_000).hex()])
        print_log("committed 120 MB of redo")
        stop_event, results = threading.Event(), []
        thread = threading.Thread(target=run_commits, args=(cluster, stop_event, results))
        thread.start()
        start_time = time.monotonic()
        try:
            writer.execute("SET statement_timeout = '10s'")
            result = writer.execute("SELECT count(body) FROM accounts").fetchone()[0]
        except psycopg.Error as error:
            result = f"ERROR {error.sqlstate} {error}"
        scan_seconds = time.monotonic() - start_time
        time.sleep(1)
        stop_event.set()
        thread.join()
        failures = [text for _, text in results if text != "UPDATE 1"]
        print_log(f"scan on the writer: {result} after {scan_seconds:.2f} s")
        print_log(f"concurrent commits: {len(results)}, slowest {max(results)[0]:.2f} s, failed {len(failures)}",
                  *failures[-1:])
        if result == ROW_COUNT and scan_seconds <= MAX_SCAN_SECONDS and not failures:
            return None
        return (f"expected {ROW_COUNT} rows within {MAX_SCAN_SECONDS} s and no failed commit, got {result} after "
                f"{scan_seconds:.1f} s and {len(failures)} failed commits")


run_case(find_fault)
