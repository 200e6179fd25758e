#!/usr/bin/python3
"""The log nodes acknowledge more redo than the stalled data nodes have space for. Every later write is refused.

Usage: undistributed_redo_exhausts_data_nodes.py BINARY [control]     (needs root, for tmpfs mounts)
Each commit has 0.5 MiB, and the reserve is 64 MiB. The control has the same load without the stall.
"""
import os
import shutil
import threading
import time

import psycopg

from cases.quorum.harness import Cluster, print_log, require_condition, run_case, wait_until

RESERVE_MEBIBYTES = 64
AVAILABLE_MEBIBYTES = 75
ROWS_PER_COMMIT = 256
ROW_BYTES = 1900
CLIENT_COUNT = 4
STALL_MEBIBYTES = 56
MIN_STALL_MEBIBYTES = 8
MAX_STALL_SECONDS = 18
THROTTLE_SECONDS = 6
TIMEOUT_SECONDS = 45
# The longer silence_timeout lets a busy test machine reach max_undurable_redo within one stall.
SETTINGS = [f"storage.disk_reserve={RESERVE_MEBIBYTES}MiB", "server.silence_timeout=20s"]


def insert_until_refused(cluster, commit_sizes):
    statement = "INSERT INTO documents (body) VALUES " + ",".join(["(%b)"] * ROWS_PER_COMMIT)
    try:
        with cluster.open_connection() as connection:
            while True:
                connection.execute(statement, [os.urandom(ROW_BYTES) for _ in range(ROWS_PER_COMMIT)])
                commit_sizes.append(ROWS_PER_COMMIT * ROW_BYTES)
    except psycopg.Error as error:
        print_log("client:", error.sqlstate, str(error).splitlines()[0][:120])


def get_available_mebibytes(cluster, node):
    return shutil.disk_usage(cluster.get_data_directory(node)).free >> 20


def find_fault(is_control):
    cluster = Cluster(nodes_per_site=2, replica_count=1, settings=SETTINGS)
    cluster.up_arguments.append("--log-nodes")
    with cluster:
        data_nodes = cluster.list_processes("storage")
        cluster.mount_small_disks(data_nodes, 300)
        cluster.try_statement("CREATE TABLE documents (id bigserial PRIMARY KEY, body bytea)")
        # The nodes free their spare WAL files after the first pass.
        for _ in range(2):
            for node in data_nodes:
                if get_available_mebibytes(cluster, node) > AVAILABLE_MEBIBYTES:
                    cluster.fill_disk(node, AVAILABLE_MEBIBYTES)
            time.sleep(3)
        require_condition("an INSERT", lambda: cluster.try_statement("INSERT INTO commits VALUES (1)") == "INSERT 0 1")
        commit_sizes = []
        clients = [threading.Thread(target=insert_until_refused, args=(cluster, commit_sizes))
                   for _ in range(CLIENT_COUNT)]
        if not is_control:
            cluster.run_local("pause", *data_nodes)
        for client in clients:
            client.start()
        if not is_control:
            # A writer that knows the nodes' space admits less, so the stall then lasts for MAX_STALL_SECONDS.
            if not wait_until(lambda: sum(commit_sizes) >> 20 >= STALL_MEBIBYTES, MAX_STALL_SECONDS - THROTTLE_SECONDS):
                commit_count = len(commit_sizes)
                wait_until(lambda: sum(commit_sizes) >> 20 >= STALL_MEBIBYTES, THROTTLE_SECONDS)
                is_throttled = (len(commit_sizes) == commit_count and sum(commit_sizes) >> 20 >= MIN_STALL_MEBIBYTES
                                and all(client.is_alive() for client in clients))
                require_condition("enough commits in the stall, or a writer that holds all clients back",
                                  lambda: is_throttled or sum(commit_sizes) >> 20 >= STALL_MEBIBYTES, 0)
            cluster.run_local("resume", *data_nodes)
        for client in clients:
            client.join()
        print_log(f"acknowledged {sum(commit_sizes) >> 20} MiB")
        time.sleep(8)  # Lets the data nodes receive and materialize the redo.
        results = []

        def try_truncate():
            results.append(cluster.try_statement("TRUNCATE documents", "SET statement_timeout = '5s'"))
            return results[-1] == "TRUNCATE TABLE"

        if wait_until(try_truncate, TIMEOUT_SECONDS, interval=1):
            return None
        print_log("available MiB:", [get_available_mebibytes(cluster, node) for node in data_nodes])
        print_log("status:", cluster.get_status_text().partition("\n")[0])
        for node in data_nodes:
            os.remove(f"{cluster.get_data_directory(node)}/unrelated_file")
        print_log("a DELETE succeeds on enlarged disks:",
                  wait_until(lambda: cluster.try_statement("DELETE FROM commits") == "DELETE 1", 20))
        print_log(f"row_count={cluster.try_statement('SELECT count(*) FROM documents')},",
                  f"acknowledged_row_count={len(commit_sizes) * ROWS_PER_COMMIT}")
        return f"expected a TRUNCATE within {TIMEOUT_SECONDS} s, got {results[-1]}"


run_case(find_fault)
