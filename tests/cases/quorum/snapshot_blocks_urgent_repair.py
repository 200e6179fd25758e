#!/usr/bin/python3
"""After a site outage and a node failure, the redo that an open snapshot holds fills the spare node's small disk.

Needs root. The control opens no transaction.
"""
import functools

from harness import run_case
from silent_replica_blocks_urgent_repair import find_fault

run_case(functools.partial(find_fault, has_snapshot=True))
