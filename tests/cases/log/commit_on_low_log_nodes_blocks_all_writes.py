#!/usr/bin/python3
"""Log nodes under their disk reserve refuse nothing. One commit then exhausts them, and later writes are refused.

Usage: commit_on_low_log_nodes_blocks_all_writes.py BINARY [control]     (needs root, for tmpfs mounts)
The reserve is 100 MiB, and the commit has 40 MiB. In the control, the data nodes are low instead.
"""
import shutil
import time

from cases.quorum.harness import Cluster, print_log, require_condition, run_case, wait_until

TABLE_MEBIBYTES = 40
AVAILABLE_MEBIBYTES = 65
TIMEOUT_SECONDS = 45


def find_fault(is_control):
    cluster = Cluster(nodes_per_site=2, replica_count=1, settings=["server.commit_timeout=10s"])
    cluster.up_arguments.append("--log-nodes")
    with cluster:
        low_nodes = cluster.list_processes("storage" if is_control else "log")
        cluster.mount_small_disks(low_nodes)
        cluster.load_rows(TABLE_MEBIBYTES)
        cluster.try_statement("INSERT INTO commits VALUES (1)")
        # The nodes free their spare WAL files after the first pass.
        for _ in range(2):
            for node in low_nodes:
                if shutil.disk_usage(cluster.get_data_directory(node)).free > AVAILABLE_MEBIBYTES << 20:
                    cluster.fill_disk(node, AVAILABLE_MEBIBYTES)
            time.sleep(5)
        require_condition("low nodes", lambda: all(cluster.search_logs(node, "SPACE_LOW") for node in low_nodes))
        print_log("UPDATE:", cluster.try_statement("UPDATE bulk_rows SET body = upper(body)"))
        results = []

        def try_delete():
            results.append(cluster.try_statement("DELETE FROM commits", "SET statement_timeout = '5s'"))
            return results[-1] == "DELETE 1"

        if wait_until(try_delete, TIMEOUT_SECONDS, interval=1):
            return None
        print_log("status:", cluster.get_status_text().partition("\n")[0])
        print_log("SELECT:", cluster.try_statement("SELECT count(*) FROM bulk_rows", "SET statement_timeout = '5s'"))
        return f"expected a DELETE within {TIMEOUT_SECONDS} s, got {results[-1]}"


run_case(find_fault)
