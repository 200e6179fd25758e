#!/usr/bin/python3
"""Parse trees and plans are outside every memory budget, and idle sessions keep them.

Usage: statement_memory_unbounded.py HEXAD_BINARY
The writer's cache and its three total_*_memory budgets add up to BUDGET_MIB. Each of 100 pooled sessions runs one
multi-row INSERT, one session at a time, and then stays idle. Fails if the writer's RSS exceeds twice the budget.
"""
import sys
import time

from harness import LocalCluster, format_up_arguments, print_log

BUDGET_MIB = 4 * 128
SESSION_COUNT = 100
ROW_COUNT = 20_000
SETTINGS = ("server.total_work_memory=128MiB", "server.work_memory=64MiB", "server.total_transaction_memory=128MiB",
            "server.total_input_memory=128MiB")

with LocalCluster(format_up_arguments(SETTINGS, nodes_per_site=2, replicas=2, cache_size="128MiB")) as cluster:
    connections = [cluster.open_connection(timeout=30) for _ in range(SESSION_COUNT)]
    connections[0].execute("CREATE TABLE events (id bigint PRIMARY KEY, kind int, note text)")
    initial_mib = cluster.get_resident_bytes("server-a1", "VmRSS") >> 20
    for index, connection in enumerate(connections):
        statement = "INSERT INTO events VALUES " + ",".join(
            f"({index * ROW_COUNT + row},{row},'n{row}')" for row in range(ROW_COUNT)
        )
        connection.execute(statement)
    print_log(f"statement_bytes={len(statement)}")
    time.sleep(15)
    idle_mib = cluster.get_resident_bytes("server-a1", "VmRSS") >> 20
print(f"writer RSS: budget_mib={BUDGET_MIB} initial_mib={initial_mib} idle_mib={idle_mib}")
sys.exit(idle_mib > 2 * BUDGET_MIB)
