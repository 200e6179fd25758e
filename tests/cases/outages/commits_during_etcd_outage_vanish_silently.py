#!/usr/bin/python3
"""Commits made while etcd is down vanish without a report when three storage disks are restored from snapshots.

Usage: commits_during_etcd_outage_vanish_silently.py BINARY [control]
In the control etcd stays up. The volume then stays closed until storage-b2, whose disk is current, returns.
"""
# xfail: known issue
import os
import shutil
import subprocess
import time

from cases.quorum.harness import Cluster, CommitClient, print_log, require_condition, run_case

RESTORED_NODES = ["storage-a1", "storage-a2", "storage-b1"]
LAGGING_NODES = ["storage-c1", "storage-c2"]
COMMIT_SECONDS = 5
OPEN_TIMEOUT_SECONDS = 20


def take_snapshot(cluster, node):
    cluster.run_local("pause", node)
    subprocess.run(["cp", "-a", "data", "snapshot"], cwd=cluster.directory / node, check=True)
    cluster.run_local("resume", node)


def restore_snapshot(cluster, node):
    shutil.rmtree(cluster.get_data_directory(node))
    os.rename(cluster.directory / node / "snapshot", cluster.get_data_directory(node))


def find_fault(is_control):
    with Cluster(nodes_per_site=2, replica_count=0) as cluster:
        client = CommitClient(cluster)
        if not is_control:
            cluster.run_local("kill", "etcd")
        for node in RESTORED_NODES:
            take_snapshot(cluster, node)
        require_condition("commits after the snapshots", lambda: client.wait_for_commits(5))
        time.sleep(1)
        cluster.run_local("kill", *LAGGING_NODES)
        time.sleep(COMMIT_SECONDS)
        require_condition("commits on four copies", lambda: client.wait_for_commits(5))
        client.stop_event.set()
        time.sleep(1)
        cluster.run_local("kill", "server", "controller", "storage-b2")
        cluster.run_local("kill", "--power-loss", *RESTORED_NODES)
        for node in RESTORED_NODES:
            restore_snapshot(cluster, node)
        cluster.run_local("start", "etcd", "controller", "server", *RESTORED_NODES, *LAGGING_NODES)
        deadline = time.monotonic() + OPEN_TIMEOUT_SECONDS
        while time.monotonic() < deadline and cluster.try_statement("SELECT 1") != 1:
            time.sleep(0.5)
        print_log("status without storage-b2:", cluster.get_status_text().partition("\n")[0])
        cluster.run_local("start", "storage-b2")
        require_condition("an open volume", lambda: cluster.try_statement("SELECT 1") == 1)
        print_log("status --wait passes:", cluster.is_healthy(20))
        return client.check_acknowledged_rows()


run_case(find_fault)
