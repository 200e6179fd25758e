#!/usr/bin/python3
"""Concurrent commits pass the disk space check together and exhaust the data nodes. Every later write is refused.

Usage: concurrent_commits_exhaust_data_nodes.py BINARY [control]     (needs root, for tmpfs mounts)
Each commit has 7.4 MiB, and the reserve is 64 MiB. The control sends the same commits one at a time.
"""
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cases.quorum.harness import Cluster, print_log, require_condition, run_case, wait_until
from cases.support.script import check_setup
from cases.support.sql_sessions import run_statement

RESERVE_MEBIBYTES = 64
AVAILABLE_MEBIBYTES = 66
ROWS_PER_COMMIT = 4096
ROW_BYTES = 1880
CLIENT_COUNT = 20
ROUND_COUNT = 4
TIMEOUT_SECONDS = 20
TABLES = [f"documents_{index}" for index in range(CLIENT_COUNT)]
SETTINGS = [f"storage.disk_reserve={RESERVE_MEBIBYTES}MiB", f"server.session_thread_count={CLIENT_COUNT}"]


def get_available_mebibytes(cluster, node):
    return shutil.disk_usage(cluster.get_data_directory(node)).free >> 20


def begin_update(cluster, table):
    """An UPDATE stays in the write set until COMMIT, unlike a bulk INSERT."""
    connection = cluster.open_connection()
    connection.execute("BEGIN")
    connection.cursor().executemany(f"UPDATE {table} SET body = %b WHERE id = %s",
                                    [(os.urandom(ROW_BYTES), row_id) for row_id in range(ROWS_PER_COMMIT)])
    return connection


def commit_concurrently(cluster, connections):
    """Pauses the writer for 0.3 s, only so that all COMMITs arrive together on a loaded machine."""
    pid = cluster.get_pid("server-a1")
    with ThreadPoolExecutor(len(connections)) as executor:
        os.kill(pid, signal.SIGSTOP)
        try:
            futures = [executor.submit(run_statement, connection, "COMMIT") for connection in connections]
            time.sleep(0.3)
        finally:
            os.kill(pid, signal.SIGCONT)
    return [future.result() for future in futures]


def run_round(cluster, data_nodes, is_control):
    """Returns a fault if TRUNCATE is refused after the commits, and otherwise None."""
    for table in TABLES:
        statement = f"INSERT INTO {table} (id) SELECT generate_series(0, {ROWS_PER_COMMIT - 1})"
        require_condition(f"rows in {table}", lambda: cluster.try_statement(statement).startswith("INSERT"))
    connections = [begin_update(cluster, table) for table in TABLES]
    # The nodes free their spare WAL files after the first pass.
    for available_mebibytes in (AVAILABLE_MEBIBYTES + 20, AVAILABLE_MEBIBYTES):
        time.sleep(3)
        for node in data_nodes:
            if get_available_mebibytes(cluster, node) > available_mebibytes:
                cluster.fill_disk(node, available_mebibytes)
    time.sleep(1)
    if is_control:
        replies = [run_statement(connection, "COMMIT") for connection in connections]
    else:
        replies = commit_concurrently(cluster, connections)
    for connection in connections:
        connection.close()
    print_log(f"{replies.count('COMMIT')} of {CLIENT_COUNT} commits succeeded")
    check_setup(all(reply.startswith(("COMMIT", "53100")) for reply in replies), f"unexpected replies={replies}")
    time.sleep(6)  # Lets the data nodes receive and materialize the redo.
    print_log("available MiB:", [get_available_mebibytes(cluster, node) for node in data_nodes])
    results = []

    def try_truncate():
        results.append(cluster.try_statement(f"TRUNCATE {', '.join(TABLES)}", "SET statement_timeout = '5s'"))
        return results[-1] == "TRUNCATE TABLE"

    if wait_until(try_truncate, TIMEOUT_SECONDS, interval=1):
        for node in data_nodes:
            os.remove(f"{cluster.get_data_directory(node)}/unrelated_file")
        return None
    return f"expected a TRUNCATE within {TIMEOUT_SECONDS} s, got {results[-1]}"


def find_fault(is_control):
    cluster = Cluster(nodes_per_site=2, replica_count=0, settings=SETTINGS)
    cluster.up_arguments[cluster.up_arguments.index("--cache-size") + 1] = "1GiB"
    cluster.up_arguments.append("--log-nodes")
    with cluster:
        data_nodes = cluster.list_processes("storage")
        cluster.mount_small_disks(data_nodes, 300)
        for table in TABLES:
            cluster.try_statement(f"CREATE TABLE {table} (id bigint PRIMARY KEY, body bytea)")
        for _ in range(1 if is_control else ROUND_COUNT):
            if fault := run_round(cluster, data_nodes, is_control):
                return fault
        return None


run_case(find_fault)
