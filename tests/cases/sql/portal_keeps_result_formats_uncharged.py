#!/usr/bin/python3
"""A portal of a statement without result columns keeps all format codes of its Bind, which no memory limit counts.

Usage: portal_keeps_result_formats_uncharged.py BINARY [control]. The control sends one format code.
"""
import struct

from harness import Fault, encode_message, encode_parse, get_rss_mib, run_case

SETTINGS = ["server.work_memory=16MiB", "server.total_work_memory=64MiB", "server.max_spin_duration=0us",
            "storage.max_spin_duration=0us"]
# Four times total_work_memory.
MAX_GROWTH_MIB = 256
SESSION_COUNT = 4
PORTAL_COUNT = 990


def check_memory(cluster, is_control):
    format_count = 1 if is_control else 65_535
    formats = struct.pack("!HHH", 0, 0, format_count) + b"\0\0" * format_count
    sessions = [cluster.open_connection() for _ in range(SESSION_COUNT)]
    initial_mib = get_rss_mib(cluster.get_pid())
    for session in sessions:
        session.run_query("BEGIN")
        session.run_messages(encode_parse("s", "SET lock_timeout = 0"))
        for index in range(PORTAL_COUNT):
            session.run_messages(encode_message(b"B", f"p{index}\0s\0".encode() + formats))
    if (growth_mib := get_rss_mib(cluster.get_pid()) - initial_mib) > MAX_GROWTH_MIB:
        raise Fault(f"an RSS growth of at most {MAX_GROWTH_MIB} MiB", f"growth_mib={growth_mib}")


run_case(check_memory, settings=SETTINGS)
