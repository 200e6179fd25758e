#!/usr/bin/python3
"""The text of an array in a result is subject to no limit on values or rows.

Usage: array_output_exceeds_row_limit.py BINARY [control]. The control's elements have a scale of 1.
The limit is Hexad's own, so REFERENCE_DSN does not apply.
"""
# xfail: known issue
from query_cases import Fault, read_peak_rss_mib, run_case, run_statement

# Four times the limit on a result row.
MAX_GROWTH_MIB = 256


def check_memory(cluster, is_control):
    session = cluster.open_connection()
    initial_mib = read_peak_rss_mib(cluster.get_pid())
    element = "1e-1" if is_control else "1e-999"
    result = run_statement(
        session, f"SELECT a, a, a, a FROM (SELECT ARRAY(SELECT {element} FROM generate_series(1, 100000)) AS a) x")
    row_mib = 0 if isinstance(result, str) else sum(map(len, result[0])) >> 20
    growth_mib = read_peak_rss_mib(cluster.get_pid()) - initial_mib
    if growth_mib > MAX_GROWTH_MIB:
        raise Fault(f"54000, or a peak RSS growth of at most {MAX_GROWTH_MIB} MiB",
                    f"a row of {row_mib} MiB and a growth of {growth_mib} MiB")


run_case(check_memory)
