#!/usr/bin/python3
"""A server's move is prepared, and reverted while etcd is paused, so `hexad init` only warns. The target boots later.

Expected: the listed server keeps running. The control repeats `hexad init` once etcd answers, as the warning says.
"""
# xfail: known issue
import os
import shutil
import signal
import time

from harness import check_result, run_case, wait_until

SERVER = "server-c1"
UNLISTED = SERVER + "_unlisted"
MAX_INIT_DURATION_S = 15


def initialize_without_etcd(cluster):
    """Returns the stderr of `hexad init`, which must succeed while every etcd member is paused."""
    members = [cluster.processes[name] for name in cluster.list_names("etcd")]
    for member in members:
        member.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    result = cluster.write_cluster_file()
    duration = time.monotonic() - start_time
    for member in members:
        member.send_signal(signal.SIGCONT)
    check_result(result)
    if duration > MAX_INIT_DURATION_S:
        raise RuntimeError(f"expected `hexad init` to end within {MAX_INIT_DURATION_S} s, got {duration:.1f} s")
    return result.stderr


def find_fault(cluster, is_control):
    cluster.create_cluster()
    time.sleep(2)
    original_table = cluster.tables[SERVER]
    cluster.define_process(SERVER)
    check_result(cluster.write_cluster_file())
    shutil.copytree(os.path.join(cluster.admin_directory, SERVER), cluster.get_directory(UNLISTED))
    cluster.tables[SERVER] = original_table
    warnings = initialize_without_etcd(cluster)
    if f"reverted move of {SERVER}" not in warnings:
        raise RuntimeError(f"expected a warning that names {SERVER}, got {warnings!r}")
    cluster.check_command("status", "--wait", "60")
    if is_control:
        cluster.check_command("init")
    cluster.start_process(UNLISTED)
    wait_until(lambda: not (cluster.is_running(SERVER) and cluster.is_running(UNLISTED)), 30)
    exit_statuses = {name: cluster.processes[name].poll() for name in (SERVER, UNLISTED)}
    expected_statuses = {SERVER: None, UNLISTED: 0}
    return None if exit_statuses == expected_statuses else f"expected {expected_statuses}, got {exit_statuses}"


if __name__ == "__main__":
    run_case(find_fault)
