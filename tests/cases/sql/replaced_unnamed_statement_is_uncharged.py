#!/usr/bin/python3
"""A short unnamed Parse releases the charge of a large unnamed statement that the unnamed portal still holds.

Usage: replaced_unnamed_statement_is_uncharged.py BINARY [control]. The control omits the short Parse.
"""
from harness import Cluster, Fault, encode_parse, get_rss_mib, run_case

SETTINGS = ["server.work_memory=16MiB", "server.total_work_memory=64MiB", "server.max_spin_duration=0us",
            "storage.max_spin_duration=0us"]
MAX_GROWTH_MIB = 256
SESSION_COUNT = 30


def check_memory(cluster: Cluster, is_control: bool) -> None:
    sessions = [cluster.open_connection() for _ in range(SESSION_COUNT)]
    sessions[0].run_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    items = ",".join(map(str, range(50_000)))
    initial_mib = get_rss_mib(cluster.get_pid())
    for session in sessions:
        session.run_query("BEGIN")
        if session.run_query(f"SELECT count(*) FROM accounts WHERE balance IN ({items})", check=False).sqlstate:
            session.run_query("ROLLBACK")
        elif not is_control:
            session.run_messages(encode_parse("", "SELECT 1"))
    growth_mib = get_rss_mib(cluster.get_pid()) - initial_mib
    print(f"growth_mib={growth_mib}")
    if growth_mib > MAX_GROWTH_MIB:
        raise Fault(f"an RSS growth of at most {MAX_GROWTH_MIB} MiB", f"{growth_mib} MiB")


run_case(check_memory, settings=SETTINGS)
