#!/usr/bin/python3
"""An etcd member with a damaged database file never counts as lost, so etcd stays down after a power loss.

Usage: damaged_etcd_database_blocks_start.py BINARY [control]
Power fails for four members, and 2 s later everywhere. Two members of one site then have a damaged member/snap/db, and
are restarted every 2 s, as by their systemd units. The control damages their Raft logs instead.
"""
import glob
import os
import time

from harness import BLOCK_BYTES, Cluster, Fault, check_setup, overwrite_bytes, print_log, run_case

MEMBERS = [f"etcd-{site}{number}" for site in "abc" for number in (1, 2, 3)]
DAMAGED_MEMBERS = ["etcd-a1", "etcd-a2"]


def check_case(cluster: Cluster, is_control: bool) -> None:
    cluster.start()
    result = cluster.try_statement("CREATE TABLE notes (id bigint PRIMARY KEY)")
    check_setup(result == "CREATE TABLE", f"CREATE TABLE returned {result}")
    cluster.run_command("local", "kill", "--power-loss", *MEMBERS[5:])
    time.sleep(2)
    cluster.run_command("local", "kill", "--power-loss", "all")
    pattern = "wal/*.wal" if is_control else "snap/db"
    for member in DAMAGED_MEMBERS:
        path = glob.glob(f"{cluster.get_data_directory(member)}/member/{pattern}")[0]
        overwrite_bytes(path, 0, os.urandom(2 * BLOCK_BYTES))

    cluster.run_command("local", "start", "all", check=False)
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        result = cluster.try_statement("INSERT INTO notes VALUES (1)", connect_timeout=2)
        if result == "INSERT 0 1":
            return
        cluster.run_command("local", "start", "all", check=False)
    print_log(cluster.get_status_text())
    exit_count = cluster.read_log(DAMAGED_MEMBERS[0]).count("cannot run")
    raise Fault(f"no commit 60 s after power returned; {DAMAGED_MEMBERS[0]} has exit_count={exit_count}: {result}")


run_case(check_case)
