#!/usr/bin/python3
"""A row comparison with = is refused if it follows a comma. The control puts it first in the select list."""
# xfail: known issue
from cases.clients import harness


def find_fault(binary, is_control):
    with harness.start_cluster(binary) as cluster:
        targets = "(1, 2) = (1, 2), true" if is_control else "true, (1, 2) = (1, 2)"
        result = harness.run_statement(cluster.open_connection(), f"SELECT {targets}")
    return None if result == [(True, True)] else f"expected [(True, True)], got {result}"


harness.run_case(find_fault)
