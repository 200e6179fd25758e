#!/usr/bin/python3
"""A restored disk that no writer has verified passes its second start, although etcd holds a higher WAL position.

Usage: late_position_no_longer_detects_rollback.py BINARY [control]     (root; imports tests/cases/quorum/harness.py)
OUTSIDE the fault model: a third disk is restored afterwards. The control restores only two, which is within the model.
"""
import os
import shutil
import signal
import subprocess
import time

from harness import Cluster, CommitClient, print_log, require_condition, run_case

MAX_SETUP_ATTEMPT_COUNT = 4


class EarlyDetection(Exception):
    """The first start detected a rollback, so the second start, which this case checks, was not reached."""


def signal_controller(cluster: Cluster, number: int) -> None:
    with open(f"{cluster.directory}/controller-c/pid") as file:
        os.kill(int(file.read().split()[0]), number)


def change_drop_rules(cluster: Cluster, action: str, addresses: dict[str, str]) -> None:
    """Drops the packets of site a's storage nodes to site c, so that a kill resets no connection, as a power loss."""
    with open(f"{cluster.directory}/etcd-a1/pid") as file:
        namespace = subprocess.check_output(["ip", "netns", "identify", file.read().split()[0]], text=True).strip()
    require_condition("the namespace of site a", lambda: namespace.endswith("-a"), 0)
    for node in ("storage-a1", "storage-a2"):
        subprocess.run(["ip", "-n", namespace, "rule", action, "to", addresses["storage-c1"].split(":")[0], "ipproto",
                        "tcp", "sport", addresses[node].split(":")[1], "blackhole"], check=True)


def take_snapshots(cluster: Cluster, nodes: list[str]) -> None:
    cluster.run_local("pause", *nodes)
    for node in nodes:
        subprocess.run(["cp", "-a", "data", "snapshot"], cwd=f"{cluster.directory}/{node}", check=True)


def reboot_nodes(cluster: Cluster, nodes: list[str], restores_snapshot: bool) -> None:
    cluster.run_local("kill", "--power-loss", *nodes)
    for node in nodes if restores_snapshot else []:
        shutil.rmtree(f"{cluster.directory}/{node}/data")
        os.rename(f"{cluster.directory}/{node}/snapshot", f"{cluster.directory}/{node}/data")
    cluster.run_local("start", *nodes)
    time.sleep(1)


def run_scenario(is_control: bool) -> str | None:
    with Cluster(nodes_per_site=2, replica_count=0, uses_namespaces=True) as cluster:
        restored_nodes, lagging_nodes = ["storage-a1", "storage-a2"], ["storage-c1", "storage-c2"]
        client = CommitClient(cluster)
        addresses = {node["name"]: node["address"] for node in cluster.get_status()["nodes"]}
        cluster.run_local("kill", "controller-a", "controller-b")
        time.sleep(4)
        signal_controller(cluster, signal.SIGSTOP)
        take_snapshots(cluster, restored_nodes)
        time.sleep(1)
        # The controller polls positions above the snapshots, and is paused before it saves them.
        signal_controller(cluster, signal.SIGCONT)
        time.sleep(0.1)
        cluster.run_local("resume", *restored_nodes)
        time.sleep(0.65)
        signal_controller(cluster, signal.SIGSTOP)
        take_snapshots(cluster, ["storage-b1"])
        cluster.run_local("resume", "storage-b1")
        cluster.run_local("kill", *lagging_nodes)
        require_condition("commits on four copies", lambda: client.wait_for_commits(5) and client.wait_for_commits(5))
        change_drop_rules(cluster, "add", addresses)
        cluster.run_local("kill", "server", "storage")
        reboot_nodes(cluster, restored_nodes, restores_snapshot=True)
        if cluster.search_logs("storage", "is damaged"):
            change_drop_rules(cluster, "del", addresses)
            signal_controller(cluster, signal.SIGCONT)
            raise EarlyDetection
        cluster.run_local("kill", "--power-loss", *restored_nodes)
        cluster.run_local("start", *lagging_nodes)  # A controller updates etcd only if it sees two sites.
        time.sleep(1)
        signal_controller(cluster, signal.SIGCONT)
        time.sleep(1)
        change_drop_rules(cluster, "del", addresses)
        reboot_nodes(cluster, restored_nodes, restores_snapshot=False)
        print_log("rollbacks detected at the second start:", len(cluster.search_logs("storage", "is damaged")))
        reboot_nodes(cluster, ["storage-b1"], restores_snapshot=not is_control)
        cluster.run_local("start", "server")
        print_log("commits without storage-b2:", client.wait_for_commits(8))
        cluster.run_local("start", "storage-b2")
        require_condition("commits", lambda: client.wait_for_commits(5), 30)
        return client.check_acknowledged_rows()


def find_fault(is_control: bool) -> str | None:
    """Pausing the controller between its poll and its save is a race. Only that set-up is repeated, never a verdict."""
    for _ in range(MAX_SETUP_ATTEMPT_COUNT):
        try:
            return run_scenario(is_control)
        except EarlyDetection:
            print_log("a rollback was detected at the first start; repeating the set-up")
    require_condition("two undetected rollbacks", lambda: False, 0)
    return None


run_case(find_fault)
