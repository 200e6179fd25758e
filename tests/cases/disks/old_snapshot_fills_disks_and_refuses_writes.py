#!/usr/bin/python3
"""The redo that an open transaction's snapshot holds makes the nodes low on space, and updates fail with 53100.

Usage: old_snapshot_fills_disks_and_refuses_writes.py BINARY [control]. Needs root. The control opens no transaction.
"""
import functools

from harness import run_case
from silent_replica_fills_disks_and_refuses_writes import check_writes


def take_snapshot(_, connection):
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    connection.execute("SELECT count(*) FROM accounts")


run_case(functools.partial(check_writes, hold_read_point=take_snapshot), needs_mounts=True)
