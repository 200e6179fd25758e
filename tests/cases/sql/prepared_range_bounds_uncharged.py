#!/usr/bin/python3
"""Each prepared UPDATE or DELETE keeps the encoded range bounds of its last execution, outside every memory limit.

Usage: prepared_range_bounds_uncharged.py BINARY [control]. The control compares a column that has no index.
"""
from harness import Fault, encode_bind, encode_execute, encode_parse, get_rss_mib, run_case

STATEMENT_COUNT = 300
MAX_GROWTH_MIB = 150


def check_session_memory(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE notes (id text PRIMARY KEY, body text)")
    column = "body" if is_control else "id"
    start_rss_mib = get_rss_mib(cluster.get_pid())
    for index in range(STATEMENT_COUNT):
        result = session.run_messages(
            encode_parse(f"s{index}", f"DELETE FROM notes WHERE {column} BETWEEN $1 AND $1"),
            encode_bind("", f"s{index}", ["x" * 1_000_000]), encode_execute(""), check=False)
        if result.sqlstate == "53200":
            break
        if result.sqlstate:
            raise RuntimeError(f"SQLSTATE {result.sqlstate}: {result.message}")
    growth_mib = get_rss_mib(cluster.get_pid()) - start_rss_mib
    print(f"the writer's RSS grew by {growth_mib} MiB")
    if growth_mib > MAX_GROWTH_MIB:
        raise Fault(f"growth of at most {MAX_GROWTH_MIB} MiB with total_work_memory=64MiB", f"{growth_mib} MiB")


run_case(check_session_memory, settings=("server.work_memory=16MiB", "server.total_work_memory=64MiB"))
