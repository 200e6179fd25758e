#!/usr/bin/python3
"""While a transaction holds a snapshot, single-row updates make all nodes low on disk space, and fail with 53100.

Needs root. The control opens no transaction.
"""
import functools

from harness import run_case
from small_commits_fill_disks_behind_silent_replica import find_fault

open_connections = []


def take_snapshot(cluster):
    connection = cluster.open_connection()
    open_connections.append(connection)
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    connection.execute("SELECT count(*) FROM accounts")


run_case(functools.partial(find_fault, hold_read_point=take_snapshot))
