#!/usr/bin/python3
"""Site a, with the writer and the active controller, cannot reach storage-b1. Site c fails 40 s later.

Writes must continue: site b has two other nodes. The control stops the standby controllers. Needs root.
"""
import os
import time

from link_faults import LinkFaultCluster, harness

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 35))


def find_fault(is_control: bool) -> str | None:
    with LinkFaultCluster(3, 4, replica_count=int(os.environ.get("REPLICA_COUNT", 0))) as cluster:
        cluster.create_rows(10)
        cluster.activate_controller("a")
        cluster.move_writer("a")
        if is_control:
            cluster.run_local("stop", "controller-b", "controller-c")
        cluster.drop_packets("a", "b", f"tcp dport {cluster.get_process_config('storage-b1')['port']}")
        for _ in range(10):
            time.sleep(4)
            harness.print_log(cluster.try_commit(), "controller", cluster.find_controller_site())
        print(cluster.run_command("status", check=False).stdout)
        names = [name for name in os.listdir(cluster.directory) if name.partition("-")[2][:1] == "c"]
        cluster.run_local("kill", *names)
        time.sleep(3)
        if cluster.wait_for_commit(TIMEOUT_SECONDS):
            return None
        print(cluster.run_command("status", check=False).stdout, cluster.list_takeovers())
        return f"expected a commit within {TIMEOUT_SECONDS} s of the failure of site c, got none"


harness.run_case(find_fault)
