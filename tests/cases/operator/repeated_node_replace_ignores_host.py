#!/usr/bin/python3
"""`node replace` with a mistyped `--host`, interrupted and repeated with the right one, silently keeps the first.

Expected: the second command uses the new host, or fails. The control passes the right host both times.
"""
import signal
import subprocess

from harness import run_case, wait_until


def start_replacement(cluster, host):
    command = [cluster.binary, "node", "replace", "storage-a1", "storage-a3", "--host", host,
               "--dir", cluster.admin_directory]
    cluster.processes["command"] = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    return cluster.processes["command"]


def find_fault(cluster, is_control):
    cluster.create_cluster(storage_settings=f'metrics_host = "{cluster.subnet}.200"')
    host, mistyped_host = cluster.allocate_host(), cluster.allocate_host()
    start_replacement(cluster, host if is_control else mistyped_host).stdout.readline()
    cluster.kill_processes("command", signal_number=signal.SIGINT)
    replacement = start_replacement(cluster, host)
    if wait_until(lambda: replacement.poll() is not None, 3):
        return None
    with open(f"{cluster.admin_directory}/storage-a3/process.toml") as file:
        if f'"{host}"' in file.read():
            return None
    return f"the command with --host {host} waits for storage-a3, whose process.toml still has {mistyped_host}"


if __name__ == "__main__":
    run_case(find_fault)
