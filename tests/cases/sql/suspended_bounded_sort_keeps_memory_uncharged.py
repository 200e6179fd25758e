#!/usr/bin/python3
"""A suspended portal of ORDER BY with LIMIT keeps memory that work_memory and total_work_memory do not count.

Usage: NAME.py BINARY [control]. The control's LIMIT includes the large row. Imports tests/cases/sql/harness.py.
"""
from harness import Fault, encode_bind, encode_execute, encode_parse, get_rss_mib, run_case

SETTINGS = ["server.work_memory=16MiB", "server.total_work_memory=64MiB"]
# Four times total_work_memory.
MAX_GROWTH_MIB = 256
MAX_PORTAL_COUNT = 900
SORT_KEY_COUNT = 100


def check_memory(cluster, is_control):
    owner = cluster.open_connection()
    owner.run_query("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    for row_id in range(40):
        body = "x" * (100_000 if row_id == 2 else 1)
        owner.run_messages(encode_parse("", "INSERT INTO documents VALUES ($1, $2)"),
                           encode_bind("", "", [str(row_id), body]), encode_execute(""))
    connection = cluster.open_connection(**cluster.create_read_only_user())
    connection.run_query("BEGIN")
    query = f"SELECT id FROM documents ORDER BY id + 0{', body' * SORT_KEY_COUNT} LIMIT {3 if is_control else 2}"
    pid = cluster.get_pid()
    initial_mib = get_rss_mib(pid)
    for count in range(1, MAX_PORTAL_COUNT + 1):
        result = connection.run_messages(encode_parse("", query), encode_bind(f"p{count}", ""),
                                         encode_execute(f"p{count}", 1), check=False)
        growth_mib = get_rss_mib(pid) - initial_mib
        if result.sqlstate or growth_mib > MAX_GROWTH_MIB + 128:
            break
    if result.sqlstate not in (None, "53200"):
        raise RuntimeError(f"the portal failed with {result.sqlstate}: {result.message}")
    outcome = f"portal_count={count} growth_mib={growth_mib} sqlstate={result.sqlstate}"
    print(outcome)
    if growth_mib > MAX_GROWTH_MIB:
        raise Fault(f"53200 or an RSS growth of at most {MAX_GROWTH_MIB} MiB", outcome)


run_case(check_memory, settings=SETTINGS)
