#!/usr/bin/python3
"""A member whose newest log file starts with a zeroed block votes with a shortened log, instead of counting as lost.

Usage: zeroed_etcd_log_header_loses_commit.py BINARY [control]
Five members commit a user, and power fails everywhere. Four of the five have a zeroed first block in their newest log
file, and the fifth boots 8 s after the others. The control fills that block with 0xa5 instead.
"""
import time

from damaged_older_etcd_log_blocks_start import MEMBERS, age_members
from harness import BLOCK_BYTES, Cluster, Fault, check_setup, overwrite_bytes, run_case, wait_until


def check_case(cluster: Cluster, is_control: bool, damage_offset: int = 0) -> None:
    cluster.start()
    age_members(cluster)
    cluster.run_command("local", "kill", "--power-loss", *MEMBERS[5:])
    cluster.run_command("user", "create", "committed")
    cluster.run_command("local", "kill", "--power-loss", "all")
    for member in MEMBERS[:4]:
        path = cluster.list_files(member, "member/wal/*.wal")[-1]
        overwrite_bytes(path, damage_offset, (b"\xa5" if is_control else b"\0") * BLOCK_BYTES)
    cluster.run_command("local", "start", *MEMBERS[:4], *MEMBERS[5:], check=False)
    time.sleep(8)
    cluster.run_command("local", "start", "etcd", check=False)
    check_setup(
        wait_until(lambda: cluster.run_command("user", "list", check=False).returncode == 0, 40), "etcd has no majority"
    )
    time.sleep(5)
    user_names = cluster.run_command("user", "list").stdout.split()[::2]
    result = cluster.run_command("user", "create", "committed", check=False)
    if "committed" not in user_names or result.returncode == 0:
        loss_count = sum(cluster.read_log(member).count("counts as lost") for member in MEMBERS)
        raise Fault(f"user_names={user_names}, a second creation exited with {result.returncode}, {loss_count=}")


if __name__ == "__main__":
    run_case(check_case)
