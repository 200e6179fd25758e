#!/usr/bin/python3
"""zeroed_etcd_log_header_loses_commit.py with the second block of the file, which looks like a torn write."""
import functools

from harness import BLOCK_BYTES, run_case
from zeroed_etcd_log_header_loses_commit import check_case

run_case(functools.partial(check_case, damage_offset=BLOCK_BYTES))
