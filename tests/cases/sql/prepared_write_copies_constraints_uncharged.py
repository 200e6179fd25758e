#!/usr/bin/python3
"""Each named INSERT keeps a copy of its table's CHECK constraints and defaults, which no memory limit counts.

Usage: NAME.py BINARY [control]. The control's table has neither. Imports tests/cases/sql/harness.py.
"""
from harness import Fault, encode_parse, get_rss_mib, run_case

SETTINGS = ["server.work_memory=16MiB", "server.total_work_memory=64MiB"]
# Four times total_work_memory.
MAX_GROWTH_MIB = 256
MAX_STATEMENT_COUNT = 4000
COLUMN_DEFINITIONS = {
    "check": f"value int CHECK (value IN ({','.join(map(str, range(2000)))}))",
    "default": f"value text DEFAULT '{'x' * 200_000}'",
}


def check_memory(cluster, is_control):
    failures, connections = [], []
    for name, definition in COLUMN_DEFINITIONS.items():
        # Kept open, so that the next scenario cannot reuse its memory.
        connections.append(connection := cluster.open_connection())
        connection.run_query(f"CREATE TABLE t_{name} (id int PRIMARY KEY, {'value int' if is_control else definition})")
        pid = cluster.get_pid()
        initial_mib = get_rss_mib(pid)
        for count in range(1, MAX_STATEMENT_COUNT + 1):
            result = connection.run_messages(encode_parse(f"s{count}", f"INSERT INTO t_{name} (id) VALUES ($1)"),
                                             check=False)
            growth_mib = get_rss_mib(pid) - initial_mib
            if result.sqlstate or growth_mib > MAX_GROWTH_MIB + 64:
                break
        if result.sqlstate not in (None, "53200"):
            raise RuntimeError(f"Parse failed with {result.sqlstate}: {result.message}")
        outcome = f"{name}: statement_count={count} growth_mib={growth_mib} sqlstate={result.sqlstate}"
        print(outcome)
        if growth_mib > MAX_GROWTH_MIB:
            failures.append(outcome)
    if failures:
        raise Fault(f"53200 or an RSS growth of at most {MAX_GROWTH_MIB} MiB", "; ".join(failures))


run_case(check_memory, settings=SETTINGS)
