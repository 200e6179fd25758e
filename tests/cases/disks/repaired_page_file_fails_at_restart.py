#!/usr/bin/python3
"""A page file whose damaged pages were repaired keeps its damaged index, so its copy fails at the next start.

Usage: repaired_page_file_fails_at_restart.py BINARY [control]
On four nodes, one at a time, the last images and the index of one page file are zeroed.
Each time the script waits until
`hexad verify` and `hexad status --wait` succeed. It then restarts the cluster. The control zeroes only the images.
"""
import os
import time

from harness import (
    BLOCK_BYTES,
    NODES,
    Fault,
    check_setup,
    insert_rows,
    overwrite_bytes,
    print_log,
    read_index,
    run_case,
    wait_until,
)

ROW_COUNT = 1000
DAMAGED_NODES = NODES[:4]


def damage_page_file(cluster, node, includes_index):
    path = max(cluster.list_files(node), key=os.path.getsize)
    index_offset = read_index(path)[0]
    begin_offset = index_offset - 4 * BLOCK_BYTES
    end_offset = os.path.getsize(path) if includes_index else index_offset
    overwrite_bytes(path, begin_offset, bytes(end_offset - begin_offset))


def check_case(cluster, is_control):
    cluster.start()
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE documents (id bigint PRIMARY KEY, body bytea)")
        insert_rows(connection, "documents", range(ROW_COUNT), body_bytes=1500)
    check_setup(
        wait_until(lambda: all(cluster.get_file_mib(node) >= 1 for node in NODES), 30),
        "the rows were not materialized within 30 s",
    )
    time.sleep(3)

    for node in DAMAGED_NODES:
        damage_page_file(cluster, node, includes_index=not is_control)
        wait_until(lambda: "pages from peers" in cluster.read_log(node), 10)
        check_setup(
            wait_until(lambda: cluster.run_command("verify", check=False).returncode == 0, 60, interval=1)
            and cluster.is_healthy(60),
            f"the damage on node={node} was not repaired within 60 s",
        )
        print_log(
            f"{node}: verify and status succeed;",
            [line for line in cluster.read_log(node).splitlines() if "pages from peers" in line],
        )
    time.sleep(5)

    cluster.run_command("local", "stop", "server", "storage")
    cluster.run_command("local", "start", "storage", "server")
    row_count = cluster.try_statement("SELECT count(*) FROM documents", connect_timeout=45)
    failed_nodes = [node for node in NODES if "has a wrong checksum" in cluster.read_log(node)]
    print_log(cluster.get_status_text())
    if row_count != ROW_COUNT:
        raise Fault(
            f"expected {ROW_COUNT} rows within 45 s of the restart, got {row_count}; "
            f"an index has a wrong checksum on {failed_nodes}"
        )


run_case(check_case)
