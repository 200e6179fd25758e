#!/usr/bin/python3
"""Each portal of a named statement that is planned again keeps its own plan, which no memory limit counts.

Usage: portal_keeps_replaced_plan_uncharged.py BINARY [control]
The control creates the index before the snapshot.
"""
from harness import Fault, encode_bind, encode_execute, encode_parse, get_rss_mib, run_case

SETTINGS = ["server.work_memory=16MiB", "server.total_work_memory=64MiB", "server.max_spin_duration=0us",
            "storage.max_spin_duration=0us"]
# Four times total_work_memory.
MAX_GROWTH_MIB = 256
MAX_PORTAL_COUNT = 990
ITEM_COUNT = 10_000


def check_memory(cluster, is_control):
    owner = cluster.open_connection()
    owner.run_query("CREATE TABLE payments (id int PRIMARY KEY, merchant int, amount int)")
    owner.run_query("INSERT INTO payments VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)")
    connection = cluster.open_connection(**cluster.create_read_only_user())
    if is_control:
        owner.run_query("CREATE INDEX ON payments (amount)")
    connection.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM payments")
    if not is_control:
        owner.run_query("CREATE INDEX ON payments (amount)")
    items = ",".join(map(str, range(ITEM_COUNT)))
    connection.run_messages(encode_parse("s", f"SELECT id FROM payments WHERE merchant IN ({items})"))
    pid = cluster.get_pid()
    initial_mib = get_rss_mib(pid)
    for count in range(1, MAX_PORTAL_COUNT + 1):
        result = connection.run_messages(encode_bind(f"p{count}", "s"), encode_execute(f"p{count}", 1), check=False)
        growth_mib = get_rss_mib(pid) - initial_mib
        if result.sqlstate or growth_mib > 4 * MAX_GROWTH_MIB:
            break
    if result.sqlstate not in (None, "53200"):
        raise RuntimeError(f"the portal failed with {result.sqlstate}: {result.message}")
    outcome = f"portal_count={count} growth_mib={growth_mib} sqlstate={result.sqlstate}"
    print(outcome)
    if growth_mib > MAX_GROWTH_MIB:
        raise Fault(f"53200 or an RSS growth of at most {MAX_GROWTH_MIB} MiB", outcome)


run_case(check_memory, settings=SETTINGS)
