#!/usr/bin/python3
"""SHOW with a name of many dotted parts makes the parser allocate memory that is quadratic in the part count.

Usage: NAME.py BINARY [control]. The control sends the same name as a column reference.
Imports tests/cases/sql/harness.py. The query is sized for about 1 GiB, so that the host does not run out of memory.
"""
import re
import time

from harness import Fault, run_case

PART_COUNT = 5000
MAX_GROWTH_MIB = 256


def get_peak_rss_mib(pid):
    with open(f"/proc/{pid}/status") as file:
        return int(re.search(r"VmHWM:\s+(\d+)", file.read()).group(1)) // 1024


def check_peak_memory(cluster, is_control):
    connection = cluster.open_connection(**cluster.create_read_only_user())
    query = ("SELECT " if is_control else "SHOW ") + ".".join(["a" * 63] * PART_COUNT)
    initial_mib = get_peak_rss_mib(cluster.get_pid())
    start_time = time.monotonic()
    result = connection.run_query(query, check=False)
    duration_s = time.monotonic() - start_time
    growth_mib = get_peak_rss_mib(cluster.get_pid()) - initial_mib
    summary = f"{growth_mib} MiB for a query of {len(query)} bytes (SQLSTATE {result.sqlstate}, {duration_s:.1f} s)"
    print(summary)
    if growth_mib > MAX_GROWTH_MIB:
        raise Fault(f"a peak RSS growth of at most {MAX_GROWTH_MIB} MiB", summary)


run_case(check_peak_memory)
