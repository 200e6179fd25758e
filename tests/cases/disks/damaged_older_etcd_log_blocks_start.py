#!/usr/bin/python3
"""An etcd member with a zeroed block in an older log file exits at every start, and never counts as lost.

Usage: damaged_older_etcd_log_blocks_start.py BINARY [control]
Writes through etcd's documented socket age the cluster, until each member has two log files and a later snapshot.
Power fails for four members, and 2 s later everywhere. Two members of one site then have one zeroed block in their
older log file, and are restarted every 2 s, as by their systemd units. The control fills that block with 0xa5 instead.
HEXAD_CASE_DAMAGE=truncate truncates the file at that block instead of zeroing the block.
"""
import base64
import contextlib
import http.client
import json
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BLOCK_BYTES, MIB, Cluster, Fault, check_setup, overwrite_bytes, print_log, run_case, wait_until

MEMBERS = [f"etcd-{site}{number}" for site in "abc" for number in (1, 2, 3)]
DAMAGED_MEMBERS = ["etcd-a1", "etcd-a2"]
CONNECTION_COUNT = 128
DAMAGE_OFFSET = 8 * MIB


def find_socket_path(cluster: Cluster, member: str) -> str:
    argument = f"--data-dir={cluster.get_data_directory(member)}".encode()
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if argument in (path / "cmdline").read_bytes().split(b"\0"):
                return f"{path}/cwd/client:0"
    raise RuntimeError(f"no etcd process for member={member}")


def write_entries(socket_path: str, entry_count: int, key_bytes: int) -> None:
    """Deletes an absent key `entry_count` times, which extends the log and changes no data."""
    body = json.dumps({"key": base64.b64encode(b"x" * key_bytes).decode()})
    with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(socket_path)
        connection.sock.settimeout(30)

        def try_write() -> bool:
            connection.request("POST", "/v3/kv/deleterange", body)
            return "header" in json.load(connection.getresponse())

        for _ in range(entry_count):
            check_setup(wait_until(try_write, 30), "etcd commits no write")


def age_members(cluster: Cluster) -> None:
    socket_path = find_socket_path(cluster, "etcd-b1")
    write_entries(socket_path, 256, MIB // 4)
    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        list(executor.map(lambda _: write_entries(socket_path, 80, 8), range(CONNECTION_COUNT)))
    for member in MEMBERS:
        check_setup(wait_until(lambda: cluster.list_files(member, "member/snap/*.snap"), 20), f"{member}: no snapshot")
        check_setup(len(cluster.list_files(member, "member/wal/*.wal")) == 2, f"{member}: expected two log files")


def check_case(cluster: Cluster, is_control: bool) -> None:
    cluster.start()
    result = cluster.try_statement("CREATE TABLE notes (id bigint PRIMARY KEY)")
    check_setup(result == "CREATE TABLE", f"CREATE TABLE returned {result}")
    age_members(cluster)
    cluster.run_command("local", "kill", "--power-loss", *MEMBERS[5:])
    time.sleep(2)
    cluster.run_command("local", "kill", "--power-loss", "all")
    for member in DAMAGED_MEMBERS:
        path = cluster.list_files(member, "member/wal/*.wal")[0]
        if os.environ.get("HEXAD_CASE_DAMAGE") == "truncate":
            os.truncate(path, DAMAGE_OFFSET)
        else:
            overwrite_bytes(path, DAMAGE_OFFSET, (b"\xa5" if is_control else b"\0") * BLOCK_BYTES)

    print_log("power returns")
    cluster.run_command("local", "start", "all", check=False)
    deadline = time.monotonic() + 50
    while time.monotonic() < deadline:
        result = cluster.try_statement("INSERT INTO notes VALUES (1)", connect_timeout=2)
        if result == "INSERT 0 1":
            return print_log("committed")
        cluster.run_command("local", "start", "all", check=False)
    print_log(cluster.get_status_text())
    log = cluster.read_log(DAMAGED_MEMBERS[0])
    print_log(*(line[:300] for line in log.splitlines()[-6:]))
    raise Fault(
        f"no commit 50 s after power returned; {DAMAGED_MEMBERS[0]} has exit_count={log.count('cannot run')} and "
        f"loss_count={log.count('counts as lost')}: {result}"
    )


if __name__ == "__main__":
    run_case(check_case)
