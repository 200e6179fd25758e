#!/usr/bin/python3
"""One `user create` whose NAME is not valid UTF-8 makes every user unreadable.

Expected: the command is refused or harmless, so `user password` works and `hexad` logs in after the servers restart.
The control passes the same name in UTF-8.
"""
import subprocess

import psycopg

from harness import run_case, wait_until


def run_user_command(cluster, *arguments):
    command = [cluster.binary, "user", *arguments, "--dir", cluster.admin_directory]
    return subprocess.run(command, capture_output=True, errors="replace", timeout=60)


def get_login_error(cluster):
    try:
        cluster.open_connection().close()
    except psycopg.OperationalError as error:
        return str(error).splitlines()[0]
    return None


def find_fault(cluster, is_control):
    cluster.create_cluster()
    name = "jos\u00e9".encode("utf-8" if is_control else "latin-1")
    print("user create: exit status", run_user_command(cluster, "create", name).returncode)
    faults = []
    result = run_user_command(cluster, "password", "hexad")
    if result.returncode != 0:
        faults.append(f"`user password hexad` failed: {result.stderr.splitlines()[-1]}")
    for server in cluster.list_names("server"):
        cluster.stop_processes(server)
        cluster.start_process(server)
        print(f"healthy after the restart of {server}:", cluster.is_healthy(30))
    if not wait_until(lambda: get_login_error(cluster) is None, 15):
        faults.append(f"no login after a rolling restart: {get_login_error(cluster)}")
    return "; ".join(faults) or None


if __name__ == "__main__":
    run_case(find_fault)
