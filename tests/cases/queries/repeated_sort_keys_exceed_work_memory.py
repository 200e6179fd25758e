#!/usr/bin/python3
"""The encoded key of one row is not charged to work_memory until it is complete.

Usage: repeated_sort_keys_exceed_work_memory.py BINARY [control]. The control has 2 keys instead of 1,500.
"""
# xfail: known issue
from query_cases import Fault, read_peak_rss_mib, run_case, run_statement

# Three times the default work_memory.
MAX_GROWTH_MIB = 768


def check_memory(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE documents (body text); INSERT INTO documents VALUES (repeat('x', 1000000))")
    pid = cluster.get_pid() if hasattr(cluster, "get_pid") else session.pid
    initial_mib = read_peak_rss_mib(pid)
    keys = ", ".join(["body"] * (2 if is_control else 1500))
    result = run_statement(session, f"SELECT rank() OVER (ORDER BY {keys}) FROM documents")
    growth_mib = read_peak_rss_mib(pid) - initial_mib
    if growth_mib > MAX_GROWTH_MIB or result not in ([("1",)], "53200", "54000", "54011"):
        raise Fault(f"a peak RSS growth of at most {MAX_GROWTH_MIB} MiB", f"{growth_mib} MiB and result {result}")


run_case(check_memory)
