#!/usr/bin/python3
"""A rebooted etcd member must rejoin, although the host names of a dead site no longer resolve.

The names are in a hosts file of a private mount namespace. The control keeps them.
"""
import ctypes
import os
import subprocess
from pathlib import Path

from harness import run_case, wait_until

CLONE_NEWNS = 0x00020000


def use_private_hosts_file(directory):
    """Returns the file that has become the only source of host names for this process and its children."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    for name, text in (("hosts", "127.0.0.1 localhost\n"), ("nsswitch.conf", "passwd: files\nhosts: files\n")):
        (directory / name).write_text(text)
        subprocess.run(["mount", "--bind", directory / name, f"/etc/{name}"], check=True)
    return directory / "hosts"


def find_fault(cluster, is_control):
    hosts_file = use_private_hosts_file(Path(cluster.root_directory))
    allocate_address = cluster.allocate_host

    def allocate_host_name():
        address = allocate_address()
        host_name = f"host{cluster.address_count}.test"
        hosts_file.write_text(f"{hosts_file.read_text()}{address} {host_name}\n")
        return host_name

    cluster.allocate_host = allocate_host_name
    cluster.create_cluster(members_per_site=3)
    lost_names = [name for name in cluster.tables if "-c" in name]
    cluster.kill_processes(*lost_names)
    if not is_control:
        lost_tables = "".join(cluster.tables[name] for name in lost_names)
        lines = hosts_file.read_text().splitlines(keepends=True)
        hosts_file.write_text("".join(line for line in lines if f'"{line.split()[1]}"' not in lost_tables))
    cluster.kill_processes("etcd-b2")
    cluster.remove_marker("etcd-b2")
    cluster.start_process("etcd-b2")
    if wait_until(lambda: cluster.get_status()["unhealthy_etcd_members"] == cluster.list_names("etcd-c"), 60):
        return None
    return f"etcd-b2 has not rejoined: {cluster.read_log_lines('etcd-b2')[-3:]}"


if __name__ == "__main__":
    run_case(find_fault)
