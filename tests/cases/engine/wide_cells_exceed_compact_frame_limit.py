#!/usr/bin/python3
"""Cells that await durability must stay within 40% of cache_size, also if the rows are wide.

Three storage nodes are paused, so pipelined updates of uncached rows stay undurable. The control has narrow rows.
"""
# xfail: known issue
import os
import random
import signal
import threading
import time

from cases.support.script import check_setup, print_log
from cases.support.sql_sessions import run_case, start_cluster
from integration.harness.protocol_client import SYNC, ProtocolClient, encode_bind, encode_execute, encode_parse

CACHE_MIB = 16
# The limit for cells, and 20 MiB for redo, replies and the allocator.
MAX_GROWTH_MIB = 0.4 * CACHE_MIB + 20
WIDE_ROW_BYTES = 3000
LEAF_COUNT = 30000
CONNECTION_COUNT = 16
UPDATES_PER_TRANSACTION = 20
MIN_WRITE_COUNT = 9000
WRITER = "server-a1"


def encode_updates(keys):
    updates = [encode_bind("", "update", [str(key)]) + encode_execute("") for key in keys]
    return b"".join(b"".join(updates[start:start + UPDATES_PER_TRANSACTION]) + SYNC
                    for start in range(0, len(updates), UPDATES_PER_TRANSACTION))


def send_requests(connection, requests):
    try:
        connection.send_messages(requests)
    except OSError:
        pass  # The cluster has been deleted.


def find_fault(binary, is_control):
    row_bytes = 100 if is_control else WIDE_ROW_BYTES
    rows_per_leaf = 2 * WIDE_ROW_BYTES // row_bytes
    with start_cluster(binary, cache_size=f"{CACHE_MIB}MiB") as cluster:
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, details text)")
            for start in range(0, LEAF_COUNT * rows_per_leaf, 250 * rows_per_leaf):
                connection.execute(f"INSERT INTO accounts SELECT id, 0, repeat('x', {row_bytes}) "
                                   f"FROM generate_series({start}, {start + 250 * rows_per_leaf - 1}) id")
        # The restart returns the load's memory, and the scan fills the cache.
        cluster.run_local("stop", WRITER)
        cluster.run_local("start", WRITER)
        cluster.open_connection(timeout=30).execute(
            f"SELECT sum(balance) FROM accounts WHERE id < {4000 * rows_per_leaf}")
        keys = random.Random(1).sample(range(0, LEAF_COUNT * rows_per_leaf, rows_per_leaf), LEAF_COUNT)
        clients = [ProtocolClient.connect_to_dsn(cluster.dsn) for _ in range(CONNECTION_COUNT)]
        senders = []
        for index, client in enumerate(clients):
            client.run_messages(encode_parse("update", "UPDATE accounts SET balance = balance + 1 WHERE id = $1"))
            senders.append(threading.Thread(target=send_requests, daemon=True,
                                            args=[client, encode_updates(keys[index::CONNECTION_COUNT])]))
        initial_bytes = cluster.get_resident_bytes(WRITER)
        for node in ("storage-a2", "storage-b2", "storage-c2"):
            os.kill(cluster.get_pid(node), signal.SIGSTOP)
        for sender in senders:
            sender.start()
        time.sleep(2.5)
        growth_mib = (cluster.get_resident_bytes(WRITER) - initial_bytes) / 2**20
        write_count = cluster.get_metrics(WRITER)["hexad_engine_entry_writes_total"]
    print_log(f"growth_mib={growth_mib:.0f} write_count={write_count:.0f}")
    if growth_mib > MAX_GROWTH_MIB:
        return f"expected at most {MAX_GROWTH_MIB:.0f} MiB more resident memory, got {growth_mib:.0f} MiB"
    check_setup(is_control or write_count >= MIN_WRITE_COUNT,
                f"expected {MIN_WRITE_COUNT} writes before the refusals began, got {write_count:.0f}")
    return None


if __name__ == "__main__":
    run_case(find_fault)
