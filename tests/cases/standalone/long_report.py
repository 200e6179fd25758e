#!/usr/bin/python3
"""A REPEATABLE READ report ended in 72000 once the redo since its snapshot filled a storage node's redo_memory.

Usage: long_report.py HEXAD_BINARY
One transaction on the writer and one on a replica each keep a snapshot, while every row is updated until the nodes
have stored pinned pages for both, and the redo exceeds twice their memory. Every scan must show its snapshot.
"""
import sys

from harness import LocalCluster, format_up_arguments, print_log, wait_until

ROW_COUNT = 20_000
PAYLOAD_BYTES = 128
REDO_MEMORY_BYTES = 8 << 20
MIN_UPDATE_COUNT = 2 * REDO_MEMORY_BYTES // (ROW_COUNT * PAYLOAD_BYTES) + 1
NODES = [f"storage-{site}{number}" for site in "abc" for number in (1, 2)]
QUERY = "SELECT count(*), min(version), max(version) FROM accounts"
SETTINGS = (f"storage.redo_memory={REDO_MEMORY_BYTES >> 20}MiB", "storage.retained_wal_size=8MiB")


def update_rows(connection, version):
    connection.execute("UPDATE accounts SET version = %s, payload = %s", (version, str(version % 10) * PAYLOAD_BYTES))


def begin_report(cluster, server, version):
    connection = cluster.open_connection(server, 30)
    assert wait_until(lambda: connection.execute(QUERY).fetchone() == (ROW_COUNT, version, version), 120)
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    connection.execute(QUERY)
    return connection


def list_node_bytes(cluster, name):
    return [cluster.get_metrics(node)[f"hexad_storage_{name}_bytes"] for node in NODES]


def has_released_redo(cluster):
    """True once every node has pinned pages, and holds no redo for a snapshot."""
    return all(list_node_bytes(cluster, "pinned_page")) and not any(list_node_bytes(cluster, "held"))


with LocalCluster(format_up_arguments(SETTINGS, nodes_per_site=2, replicas=1, cache_size="32MiB")) as cluster:
    writer = cluster.open_connection(timeout=30)
    writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, version int, payload text)")
    with writer.cursor().copy("COPY accounts FROM STDIN") as copy:
        for row_id in range(ROW_COUNT):
            copy.write_row((row_id, 0, "0" * PAYLOAD_BYTES))
    reports = []
    for version, server in enumerate(("server-a1", "server-b1"), start=1):
        update_rows(writer, version)
        reports.append((version, begin_report(cluster, server, version)))
    versions = iter(range(len(reports) + 1, sys.maxsize))
    for _ in range(MIN_UPDATE_COUNT):
        update_rows(writer, next(versions))
    assert wait_until(lambda: has_released_redo(cluster) or update_rows(writer, next(versions)), 240, interval=1)
    for version, report in reports:
        result = report.execute(QUERY).fetchone()
        print_log(f"version={version} result={result}")
        assert result == (ROW_COUNT, version, version)
        report.close()
    assert wait_until(lambda: not any(list_node_bytes(cluster, "pinned_page")), 120)
