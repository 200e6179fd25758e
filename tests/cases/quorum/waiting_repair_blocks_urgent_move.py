#!/usr/bin/python3
"""A repair that waits for space keeps the low voter of its site from moving, so writes stay refused.

Usage: waiting_repair_blocks_urgent_move.py BINARY [control]     (root)
As two_low_voters_are_not_moved.py, but site a's other voter is dead, and only site a's spare node has space.
The control kills no node.
"""
from harness import run_case
from two_low_voters_are_not_moved import SPARE_AVAILABLE_MIB, check_writes

run_case(lambda is_control: check_writes((SPARE_AVAILABLE_MIB, 150), kills_voter=not is_control))
