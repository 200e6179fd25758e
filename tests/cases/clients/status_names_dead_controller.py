#!/usr/bin/python3
"""`hexad status` names a dead controller as the active one while no standby can take over.

Two sites' storage nodes are killed, and then the active controller. The control kills nothing.
"""
import time

import harness


def read_controller_row(cluster: harness.Cluster) -> str:
    rows = [line for line in cluster.run_command("status").stdout.splitlines() if line.startswith("Controller ")]
    return rows[0].removeprefix("Controller").strip()


def find_fault(binary: str, is_control: bool) -> str | None:
    with harness.start_cluster(binary) as cluster:
        if not harness.wait_until(lambda: read_controller_row(cluster).startswith("controller-"), 30):
            return f"expected a controller's name, got {read_controller_row(cluster)!r}"
        if is_control:
            return None
        name = read_controller_row(cluster).split()[-1]
        cluster.run_command("local", "kill", "storage-b1", "storage-b2", "storage-c1", "storage-c2")
        time.sleep(5)
        cluster.run_command("local", "kill", name)
        time.sleep(5)
        return f"status names {name}, which was killed 5 s ago" if read_controller_row(cluster) == name else None


harness.run_case(find_fault)
