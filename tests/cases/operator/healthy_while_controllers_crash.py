#!/usr/bin/python3
"""`hexad status --wait` passes while two of three controllers exit at every start, so a rolling restart continues.

Expected: exit status 1, naming a controller, until both run again. The control leaves their files intact.
"""
import os
import subprocess

from harness import run_case

NAMES = ("controller-b1", "controller-c1")


def find_fault(cluster, is_control):
    cluster.create_cluster()
    cluster.stop_processes(*NAMES)
    for name in NAMES:
        if not is_control:
            os.remove(os.path.join(cluster.get_directory(name), "ca.crt"))
    with subprocess.Popen([cluster.binary, "status", "--wait", "10", "--dir", cluster.admin_directory],
                          stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as command:
        while command.poll() is None:
            for name in NAMES:
                if not cluster.is_running(name):
                    cluster.start_process(name)
            try:
                command.wait(0.5)
            except subprocess.TimeoutExpired:
                pass
        message = command.stderr.read()
    if not is_control and (command.returncode != 1 or NAMES[0] not in message):
        return f"expected exit status 1 naming {NAMES[0]}, got {command.returncode}: {message}"
    cluster.kill_processes(*NAMES)
    cluster.deploy_processes(*NAMES)
    return None if cluster.is_healthy(40) else "expected exit status 0 with every controller running, got 1"


if __name__ == "__main__":
    run_case(find_fault)
