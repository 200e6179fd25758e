#!/usr/bin/python3
"""A pinned snapshot gets 72000 although copies have its pages, if those copies answer over about 0.2 s late.

Usage: short_stall_expires_pinned_snapshot.py BINARY [control]
A snapshot is pinned. One node's disk is replaced, so its rebuilt copy has no pinned pages. The snapshot then reads
rows, each while the other five nodes are paused for 0.8 s, which is below `silence_timeout`. The control replaces no
disk.
"""
# xfail: known issue
import os
import signal
import threading
import time

from cases.support.script import Fault, check_setup, print_log, require_condition
from cases.support.sql_sessions import copy_rows, run_case, run_statement, start_cluster

ROW_COUNT = 20_000
REBUILT_NODE = "storage-a1"
PAUSE_SECONDS = 0.8
EXPECTED_ROWS = [("old",)]
SETTINGS = {"storage.redo_memory": "8MiB", "storage.max_redo_age": "1s", "volume.initial_segment_count": 1}


def get_metric(cluster, node, name):
    return cluster.get_metrics(node)[f"hexad_storage_{name}_bytes"]


def read_during_pause(snapshot, query, pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    resumption = threading.Timer(PAUSE_SECONDS, lambda: [os.kill(pid, signal.SIGCONT) for pid in pids])
    resumption.start()
    result = run_statement(snapshot, query)
    resumption.join()
    return result


def find_fault(binary, is_control):
    with start_cluster(binary, cache_size="8MiB", settings=SETTINGS) as cluster:
        nodes = cluster.list_names("storage")
        connection, snapshot = cluster.open_connection(), cluster.open_connection()
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, note text, padding text)")
        copy_rows(connection, "accounts", ROW_COUNT, lambda row_id: f"{row_id}\told\t{'x' * 1500}\n", 500)
        snapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT note FROM accounts WHERE id = 0")
        snapshot.execute("SAVEPOINT before_read")
        for _ in range(3):
            for first_id in range(0, ROW_COUNT, 500):
                connection.execute("UPDATE accounts SET note = %s WHERE id >= %s AND id < %s",
                                   (os.urandom(50).hex(), first_id, first_id + 500))
        require_condition("pinned pages and no backlog on every node", lambda: all(
            get_metric(cluster, node, "pinned_page") > 0 and get_metric(cluster, node, "backlog") < 1000
            for node in nodes))
        if not is_control:
            cluster.run_local("wipe", REBUILT_NODE)
            cluster.run_local("start", REBUILT_NODE)
        check_setup(cluster.is_healthy(60), "the cluster is not healthy within 60 s")

        pids = [cluster.get_pid(node) for node in nodes if node != REBUILT_NODE]
        for row_id in range(1000, 11_000, 1000):
            # With the current page in the server's cache, the snapshot needs only its old version from storage.
            connection.execute(f"SELECT count(note) FROM accounts WHERE id BETWEEN {row_id - 10} AND {row_id + 10}")
            query = f"SELECT note FROM accounts WHERE id = {row_id}"
            result = read_during_pause(snapshot, query, pids)
            print_log(f"row_id={row_id} during the pause: {result}")
            if result != EXPECTED_ROWS:
                snapshot.execute("ROLLBACK TO before_read")
                check_setup(run_statement(snapshot, query) == EXPECTED_ROWS, "no copy has the pinned page")
                raise Fault(EXPECTED_ROWS, f"{result}; the same read succeeded after the pause")
            time.sleep(0.5)


run_case(find_fault)
