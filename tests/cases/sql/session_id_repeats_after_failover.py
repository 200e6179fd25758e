#!/usr/bin/python3
"""After a failover, pg_terminate_backend with an old session's process id ends an unrelated session.

Usage: session_id_repeats_after_failover.py BINARY [control]. The control opens no other session on the new writer.
"""
from harness import Fault, run_case

NEW_WRITER = "server-b1"


def check_termination(cluster, is_control):
    old_pid = [cluster.open_connection().get_value("SELECT pg_backend_pid()") for _ in range(5)][-1]
    cluster.run_command("switchover", "--to", NEW_WRITER)
    sessions = [cluster.open_connection(NEW_WRITER) for _ in range(1 if is_control else 20)]
    if sessions[-1].get_value(f"SELECT pg_terminate_backend({old_pid})") != "f":
        raise Fault(f"no session with pid={old_pid}", "its termination")


run_case(check_termination, replica_count=1)
