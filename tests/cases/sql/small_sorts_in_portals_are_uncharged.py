#!/usr/bin/python3
"""A suspended portal's sort and DISTINCT count as 0 bytes while each is under 128 KiB, in each of 1,000 portals.

Usage: small_sorts_in_portals_are_uncharged.py BINARY [control]
The control sorts more rows, and gets 53200.
"""
from harness import Fault, encode_bind, encode_execute, encode_parse, get_rss_mib, run_case

SETTINGS = ["server.work_memory=16MiB", "server.total_work_memory=64MiB", "server.max_spin_duration=0us",
            "storage.max_spin_duration=0us"]
# Four times total_work_memory.
MAX_GROWTH_MIB = 256
PORTALS_PER_SESSION = 990
SESSION_COUNT = 4


def check_memory(cluster, is_control):
    owner = cluster.open_connection()
    owner.run_query("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    row_count = 2200 if is_control else 550
    owner.run_query("INSERT INTO documents VALUES " + ",".join(f"({n}, '{n:0100}')" for n in range(row_count)))
    user = cluster.create_read_only_user()
    connections = [cluster.open_connection(**user) for _ in range(SESSION_COUNT)]
    for connection in connections:
        connection.run_query("BEGIN")
        connection.run_messages(encode_parse("s", "SELECT DISTINCT body FROM documents ORDER BY body"))
    pid = cluster.get_pid()
    initial_mib = get_rss_mib(pid)
    for count in range(1, SESSION_COUNT * PORTALS_PER_SESSION + 1):
        result = connections[count % SESSION_COUNT].run_messages(encode_bind(f"p{count}", "s"),
                                                                 encode_execute(f"p{count}", 1), check=False)
        if result.sqlstate:
            break
    if result.sqlstate not in (None, "53200"):
        raise RuntimeError(f"the portal failed with {result.sqlstate}: {result.message}")
    growth_mib = get_rss_mib(pid) - initial_mib
    outcome = f"portal_count={count} growth_mib={growth_mib} sqlstate={result.sqlstate}"
    print(outcome)
    if growth_mib > MAX_GROWTH_MIB:
        raise Fault(f"53200 or an RSS growth of at most {MAX_GROWTH_MIB} MiB", outcome)


run_case(check_memory, settings=SETTINGS)
