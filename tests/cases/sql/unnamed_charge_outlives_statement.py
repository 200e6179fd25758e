#!/usr/bin/python3
"""An unnamed statement stays charged after its Close and its transaction's end, so other sessions get 53200.

Usage: unnamed_charge_outlives_statement.py BINARY [control]. The control sends a Sync between COMMIT and BEGIN.
"""
from harness import Cluster, Fault, encode_bind, encode_execute, encode_message, encode_parse, run_case

SETTINGS = ["server.work_memory=16MiB", "server.total_work_memory=64MiB", "server.max_spin_duration=0us",
            "storage.max_spin_duration=0us"]


def format_query(item_count: int) -> str:
    return f"SELECT count(*) FROM accounts WHERE balance IN ({','.join(map(str, range(item_count)))})"


def check_charge(cluster: Cluster, is_control: bool) -> None:
    holder, session = cluster.open_connection(), cluster.open_connection()
    holder.run_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    holder.run_messages(encode_parse("commit", "COMMIT"), encode_parse("begin", "BEGIN"))
    holder.run_query("BEGIN")
    holder.run_query(format_query(300_000))
    holder.run_messages(encode_message(b"C", b"S\0"), encode_message(b"C", b"P\0"))
    holder.send_messages(encode_bind("", "commit"), encode_execute(""))
    if is_control:
        holder.run_messages()
    holder.run_messages(encode_bind("", "begin"), encode_execute(""))
    result = session.run_query(format_query(30_000), check=False)
    if result.sqlstate:
        raise Fault("a result", f"{result.sqlstate}: {result.message}")


run_case(check_charge, settings=SETTINGS)
